# Recording joins, lasting snapshots and overload

The recorded test never met a join: its ranges were split by hand and busy, and such ranges stay.

| Way to get joins of checked keys | Result |
| --- | --- |
| Split by hand and erase | Joins only empty ranges. Kept, for splits at the same key and for slow machines. |
| Ballast between the keys, deleted later | Not built: every scan of the chain would return it. |
| A surge of reads of absent keys, then calm | Chosen. It puts the cuts among live keys. 5 to 12 joins in a cycle of about 15 s. |

Wrong guesses: repeated `GET`s of one key cause no load, as a pipeline shares one lookup among them; `weir move` keeps its
range from being joined; and the usual ten `MGET`s in a row keep a range above the rate for a join.

A lasting snapshot's pages become one `MGET` timed at its `OPEN`, so the two existing checks judge it.

With a rule removed from the product, one run of `test_tides`:

| Removed | Noticed |
| --- | --- |
| A split inherits pins; a pin bars a seal; merges keep what a pin sees | Yes: the snapshot ended early |
| A join carries the rows | Yes: reads disagree |
| A successor that adopts a seal serves nothing | No, in two runs. The fault did strike after a seal, but did no harm then. |
| Keys left behind by a split stay dead | No, in three runs. Probably they are flushed away before the join. |

Those two are left to the simulator.

It found two bugs. After a join the last range was never split for load again. And a write in flight during a move to
nearly full replicas waited five seconds and got `UNKNOWN`.
