# A secondary cluster

## The problem

The loss of a region meant restoring 2 TB into an empty cluster. A trial that fed a second cluster from the change feed left its books wrong by 97,935 cents, since the feed has no order between groups. That cluster also took stray writes.

The backup's points are whole states, so the second cluster should go from point to point. It must refuse writes, show only whole points, and become writable at one. Nothing that was on its way may land afterwards, whatever has paused.
None of this may rest on a clock, and a writable cluster may pay one branch for it.

"Standby" is a lane and "follower" a replica's link, and `Mirror` is our copy of etcd. So the word is **secondary**.

The options below were weighed on paper. Only the chosen ones were built.

## Where the state lives

| Place | Verdict |
| --- | --- |
| etcd | Owners hear of a change late, or never while etcd is away, so a late row could land after a promotion. etcd may also go back. |
| A flag of the nodes | A promotion would be a rolling restart, and could not be one instant. |
| A reserved key | Keys of other ranges cannot be checked in the same step. |
| **A record in each range's log** | It is judged at the append, and take-overs, splits and restarts carry it as they do all range state. |

Ranges must agree on what comes next, as when a promotion races with the next point. The first range's log decides, and anyone may carry its word to the others. It needs no lease and no leader. The first range is never joined away.

## Showing whole points

| Way | Verdict |
| --- | --- |
| Reads wait while a point is loaded | At a high rate that is most of the time, and for ever if the process dies. |
| The process opens a snapshot after each point, and clients read from it | Every client would have to learn the id, and lookups cannot name a snapshot. A snapshot's time runs out. |
| Each range pins its last point, and readers compare the points that ranges name | It changes all three kinds of read across ranges. Two `GET`s could also go back in time. |
| **Each range pins its last point, and all hide before any shows the next** | At any instant all ranges that answer show one point. So freezes and `MGET`s work unchanged, and no client changed. |

The price is that reads wait for two sweeps over the ranges at each point. A process that dies just then leaves them waiting until it is started again. SIGTERM finishes the step first.

Expiry would have broken this, as each range's pin has another range time. So a secondary's clocks read no later than its point, and each range logs that time while it is hidden.
We first meant to take the time from the backup's expiry records. But one range of the primary with wrong clocks would then have ended keys in all ranges of the secondary.

## Writes that may be late

A row names its phase, so a paused process cannot write into a later one. That leaves repeats within a phase.

| Way | Verdict |
| --- | --- |
| Each process claims its interval with a token | Ranges would keep a map of tokens, two processes would fence each other, and a promotion would have to bar new claims. |
| A phase for range deletes, and then one for rows | Two more sweeps for every point, though most have no range delete. |
| **Every call gives keys their final values** | Order does not matter, and neither do repeats. So processes keep no state, and a promotion simply works beside them. |

A range delete is then replayed only where no key outlives it. Elsewhere the process reads the interval, and writes what differs.
The same code, for all keys, is the first load, the way over a gap in the feed, the repair after a recovery, the way back from a half-loaded point, and the turning round of an old primary. None of those has a mechanism of its own.

Rows do not go through the clients' write path, which has one group in a write, a retry table and an order. A call carries 128 KiB of one range's rows into one record.

## A planned switch

`weir demote` is the same read-only phase without a primary. We first had it wait until the backup had saved a later point, which takes up to two periods without a clock, or take a point itself, which needs the right to write to the folder.
But a backup that gets SIGTERM already saves one more point and names it. So the switch uses that.

A demoted cluster could have taken any backup. But a service manager may still be starting the process of the first direction, and that would replace a cluster's keys with an old state. So a cluster follows only the primary that it has been bound to, when empty or by `--to-follow`.

Turning round reads both the new base and the old primary in full. It could begin from the point of the switch instead, if the new backup's first cursor were taken before the promotion. That is one more file and one more rule, and it would not serve after a disaster.

## A recovery that a load passed over

The first version marked a recovered range with a flag, which any phase that loads all keys anew cleared. An independent check broke that. One process of a shared load had finished its keys, a recovery then emptied their range, and a second process carried the same phase to it again.
The flag was cleared, and the cluster was promoted without those keys.

Keeping the flag through one more phase would not do, since a paused process can bring an older phase first. So the mark is now the epoch of the recovery, and a phase clears only the marks that its proposer had seen.

## A range that is recovered without any copy

The state lives in the ranges' logs, so a range whose copies were all lost came back without it: empty, and writable. Reads said that its keys were absent, and writes were acknowledged and then wiped by the next load.
A copy from before the cluster became a secondary did the same. The rule now is that **a recovery founds a range in the cluster's latest phase**, marked as spoiled.

| Way | Verdict |
| --- | --- |
| `weir recover` carries the phase to the range afterwards | The range serves in between, and for ever if the command dies. |
| The new owner logs the phase behind its start record | A take-over may cut the log between the two. The record also needs level 3, which is never logged among the opening records. |
| Owners obey a key in etcd | That is a second source of truth on each request, and a node that starts without etcd lacks it. |
| **The order names the phase, and the replicas found the range in it** | The range never exists without it. |

The command learns the phase from the ranges that are served. On three memory nodes, though, the loss of one range is the loss of all. So the planner keeps a hint in etcd, which it writes only when the cluster's role changes.
The highest number wins, so a stale hint never takes a copy back. At worst it makes an empty range of a promoted cluster read-only, until `weir promote` runs again.

We thought of adding a leap to the hint's number, so that no paused process could hold a later phase. But a stale hint would then beat the copies of a promoted cluster, and have them overwritten.

What is left:

- With no range served and etcd wiped too, or within a planner's look of the cluster becoming a secondary, nothing knows. A range without a copy is then writable until the next point.
- After the loss of all ranges the numbers go on from the hint's. A process that was paused before that loss, and wakes only after a promotion, may carry its higher phase in. We found this by reading, and a tester then showed it. [Phases now rank by role](secondary-roles.md).

## The old primary

After a promotion, an old primary that still ran took writes until someone demoted it. The clusters share only the folder, and the primary's backup reads that ten times a second anyway.

| Way | Verdict |
| --- | --- |
| The primary takes writes only under a lease from the folder | It is the only way that is certain. But then the loss of the secondary's region, or of the backup's process, stops the primary, and safety rests on clocks. |
| `weir promote` refuses while the backup advances | It does nothing for a region that comes back later, which is the usual case. |
| The notice goes first, and the promotion waits for a last point | That would lose nothing. But a promotion that then fails leaves no cluster writable, and a planned switch already loses nothing. |
| **`weir promote` leaves a notice afterwards, the backup demotes its cluster, and the command says whether it has** | Chosen |

The backup marks the notice as heeded, so it acts once, and an operator can make the cluster writable again. It drops a notice that is older than the point at which its own cluster was last promoted. Otherwise a switch there and back would end with a demotion.

The price is that a rehearsal with the real folder makes the real primary read-only. For a ledger that is the lesser harm, and `weir promote --as-is` leaves no notice.

**No fix reaches** a primary that is cut off from the folder, or whose backup is down: from the secondary's side it looks just like a dead one. Nor can the writes between the last point and the demotion be saved, or those between a region's return and its backup's start.

## How far it lags

`benchmarks/secondary.py` runs both clusters, the load, the backup and the restore on one 32-core machine, with files in memory. Each cluster has two compute and three memory nodes. Values have 300 bytes. Each row is one run.

| Points every | Keys | Writes/s | First load | Lag: least, median, most | Promotion | The primary's worst write |
| --- | --- | --- | --- | --- | --- | --- |
| 3 s | 2 million, 647 MiB | 150,000 | 3.0 s | 1.2, 2.6, 4.3 s | 0.3 s | 36 ms |
| 3 s | The same | 300,000 | 5.0 s | 2.4, 3.7, 5.3 s | 0.5 s | 59 ms |
| 2 s | The same | 300,000 | 5.8 s | 1.7, 2.7, 3.8 s | 0.4 s | 60 ms |

The lag is the period, plus the time to save a period's changes and load them. All three shrink with the period, so points now come every two seconds. That costs half as many freezes and files again.

## At 10 GB

The first two runs of that size were given up. With 30 million keys on one disk, the backup had not finished its base after 270 s. With 10 million values of 1,000 bytes in memory, the first load had not ended after 190 s, which included the base.
The benchmark did not say which stage took the time, so we first made it time each.

It was no stall. A base of 974 MiB ran at 25 MiB/s, which comes to seven minutes for 10 GiB.

- **A base's pages had 128 KiB.** An owner gives 1 MiB only to a scan that names a position, and a base reads the latest rows. Each page also costs its mark, and a read of the feed from the mark before. So a job spent its time in round trips. A backup's scans now get the large pages.
- **A first load scanned the cluster before each MiB that it wrote,** to find keys to remove. Each scan had a replica sort its newest rows. The load now looks once for the first key that a stretch holds, and compares only from there on.

Each change touches one stage alone. These are single runs with 3 million keys, at 50,000 writes/s on six cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| The base, with large pages | 39.5 s | 7.7 s |
| The first load, with one look | 20.8 s | 15.2 s |

The rest are single runs of `benchmarks/secondary.py --dir /dev/shm --json-values --feed-retention 20s`, with no limit on the base's rate. Both clusters share one machine. Values have 300 bytes, and the base compresses to a sixth.
Random values of that size would not fit: six copies, the feed's log and the folder come to over 100 GB. The runs on 32 cores had an idle machine, and `--compute-lanes 3 --pool-size 3GiB`.

| Rows | Cores | Writes/s | The backup's jobs | Base | First load | Catching up | Lag: least, median, most | Promotion | The primary's worst write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.05 GiB | 32 | 300,000 | 4 | 9.7 s | 3.0 s | 0.7 s | 1.2, 2.1, 3.2 s | 0.3 s | 73 ms |
| 10.5 GiB | 32 | 300,000 | 4 | Given up after 100 s | | | | | |
| 1.05 GiB | 32 | 300,000 | 12 | 4.1 s | 2.7 s | 0 s | 0.6, 1.6, 2.7 s | 0.3 s | 46 ms |
| 10.5 GiB | 32 | 300,000 | 12 | 49 s | 47 s | 81 s | 2.0, 3.2, 4.8 s | 0.4 s | 899 ms |
| 9.5 GiB | 14, shared | 100,000 | 8 | 43 s | 52 s | 7 s | 0.5, 1.5, 2.6 s | 0.3 s | 304 ms |

The lag was sampled for 15 s. No write was refused, and each promoted cluster was equal to the backup's point.

We took the second row for a stall, and searched the page reader and the feed for a cost that grows with a range's size. There was none, and a profile was flat. The first row already predicts 100 s. A job waits for round trips, and gets about 30 MiB/s under that load,
which is about what the default `--rate` allows it. With the limit lifted, more jobs are what helps.

What is left:

- **Half the peak is not shown.** One cluster alone peaks at 1.6 million writes/s on that machine. At 300,000 the two clusters and the three commands already used 24 of its cores.
- At that rate the secondary loads changes only about 1.6 times as fast as they come, so catching up took longer than the first load. The lag had little room below 5 s.
- The primary's worst write is not traced. The unlimited base, the other cluster and the merges after the bulk fill all shared its cores.
- A job could ask for one mark for several pages, on the same connection. That was not built, since the default rate is the limit now.
- A backup on 60 crowded nodes [took no point for 30 s](three-hundred-processes.md). A point needs one freeze of all ranges that delays no commit by over 20 ms, and there ranges changed owners 50 times a second. A longer freeze would only move the harm to the writes, so we left that.

## What the tests catch

| Fault put into the product | Noticed by |
| --- | --- |
| Rows are taken in any phase | `test_a_restore_that_was_paused_amid_a_load_writes_nothing_after_a_promotion` |
| Reads ignore the pin | `test_reads_show_whole_points_through_faults` |
| Ranges do not hide | The same |
| The secondary's clocks run on | `test_keys_expire_with_its_points_and_emptied_ranges_are_joined` |
| A recovery names no phase | `test_a_recovery_amid_a_shared_load_is_mended` |
| The planner keeps no hint of the phase | `test_it_stays_a_secondary_although_no_copy_of_any_key_is_left` |
| A promotion leaves no notice | `test_a_restore_that_was_paused_amid_a_load_writes_nothing_after_a_promotion` |
| Range deletes are left out | `test_a_planned_switch_loses_nothing_and_is_reversed` |

The three rows on recoveries and the notice were tried together, on the build from before those rules. The simulator does not run a secondary.
