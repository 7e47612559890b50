# A late copy of a pin opened a closed snapshot again

**Found by** an independent tester (a model), who dropped one connection's packets for 0.1 s: 16 of 16 snapshots, and 0 of 16 without the loss.

**How it showed.** `SNAPSHOT CLOSE` said `OK`, and a page then got `EXPIRED`. Three seconds later the same page gave rows. The pin would have kept its space until its time was up.

**Cause.** The client [gets round a stuck connection](../stuck-connections.md) by sending its calls again on another. The kernel goes on resending what the closed socket holds,
so the first copy of the pin arrived after the close. The owner kept no memory of a snapshot that had ended. The simulator missed it for two reasons: it dropped
the bytes that a closed connection still held, and its checker never asked whether a page came after the close.

**Fix.** One rule: a stamp can be pinned only by a lane that knows of every close since that stamp was named.

- An owner remembers its last 256 closes and expiries, also those of snapshots that it has no pin for. So an opening that failed leaves nothing behind either.
- When it forgets one, it refuses all positions up to the commit point of that close. On an idle range that would be every position, so it then logs one record.
- The upper part of a split inherits the list, as it does the read floor. Any other new owner refuses all earlier stamps, and the client takes its snapshot again.
  That covers fail-overs, moves, joins and recoveries.

The rule also made the client's test of promptness needless, which had guessed by a clock whether a successor still had the position. No stored format changes.

| Considered, on paper | Why not |
| --- | --- |
| Reset the old socket instead of closing it | Packets that are already on their way still arrive. |
| Keep ended snapshots in the log's state | It changes a stored format, joins would have to carry the list, and it still needs a bound. |
| Refuse every stamp of an earlier epoch, with no inheritance | My first plan. [It had been tried](../snapshots.md#opening-on-3000-ranges): a freeze holds splits back until just before the pins, and 5 of 10 openings got `BUSY`. |
| Keep only the highest position that was closed | Quick clients that open and close could starve a distant one. |
| Count closes, and have the pin carry the count | The two parts of a split count apart, while a hold may still span both. |

**Cost.** 4 KiB for each range that has seen 256 closes. An opening starts again if one of its ranges changes lanes in the round trip between the release and the pin.
We opened snapshots of 1,000 ranges during 1,000 more splits, on an overloaded machine. None failed in four runs, whose medians were 0.19 to 0.40 s and whose worst were 3.7 to 8.4 s. A build that let any
successor pin had medians of 0.26 and 0.29 s, and worst cases of 1.4 and 6.3 s; the figures of its third run were lost. The noise is too large to show a cost or to rule one out.

**Tests.** `ALatePinDoesNotOpenAClosedSnapshot` in `src/testing/sim/scenarios/pins_test.cc` has twelve cases. Ten failed without the fix; a join already refused the stamp. The two tests after it fail
without the inheritance and without the extra record. In half of the simulator's runs, closed connections now deliver their last bytes up to two storms late.
Without the fix, 1 seed of 3,000 read a closed snapshot, and none failed otherwise; 14,433 connections delivered late. With it, 0 of 4,000 failed. The tester's case then gave 0 of 4.

## Every other message that can arrive late

A connection delivers in order, but its sender may have given it up, repeated its calls on another, and gone on. These are the calls of `protocol/wire/owner_calls.h`.

| Call | What a late copy does |
| --- | --- |
| `Write` | Nothing. Its number is in the retry table, below its client's floor, or below the horizon. If it was never logged or refused, its client was told `UNKNOWN` or nothing; it still cannot pass that client's later write, nor its deadline. |
| `Extend` | Nothing. Its deadline is a time on the lane's own clock, and never moves back. |
| `Get`, `Scan`, `Ping`, `Roster`, `Report`, `Confirm` | They change no data, and the answer goes to the closed connection. A read may keep the floor from rising for 3 s. |
| `Hold` | The same. With a freeze, which nobody will release, it delays the range's writes by 20 ms once, as a client that dies does. |
| `Release` | Nothing. It names a random hold, which ends once. |
| `Pin` | Fixed here. While the snapshot is open, it finds its pin and logs nothing. |
| `Unpin` | It ends a snapshot that its sender wanted ended. No number is used twice. |
| `Renew` | It prolongs an open snapshot by its delay, and never makes a pin. |
| `Take` | It moves the range to that lane, by an ordinary take-over, and the planner may move it back. |
| `Take` that founds | Replicas that hold the range take it for an ordinary one. A freed or emptied replica makes a copy without a vote, and tombstones lead to the true log: `src/testing/sim/scenarios/late_calls_test.cc`. |
| `Take` of a recovery | It was [made for that](a-half-founded-range-replaces-later-writes.md): the lane drops it if any copy has logged a later epoch than the command saw. |
| `Split` | Nothing if a range starts there. After a join it splits again, which changes no row. |
| `Join` | The owner checks every obstacle at that moment, pins and an operator's split among them. |
| `Regroup` | Refused unless the set is still the one that it names. Otherwise it may replace a later wish, which the planner repeats. Every change keeps a majority. |
| `Evict` | The owner checks at that moment that neither the set nor its wish has the node. |

And these are the messages of `protocol/wire/lease_messages.h`. Only `Renewed` bears on safety; the rest say when to try a take-over.

| Message | What a late copy does |
| --- | --- |
| `Beat`, `Claim` | Nothing. They count for their own connection, which the memory node closes at the next `Hello` of that node. |
| `Hello` | It closes the newer connection, and its own then ends. The compute node dials again within 20 ms. If that happens on most of a range's replicas at once, it may cost one needless take-over. |
| `Doubt`, `Alarm`, `Nudge` | They ask for a beat. |
| `Served` | A route replaces only older ones, and deposes only a lower epoch. |
| `Vacancy` | A lane that has a higher epoch ignores it. With a majority of them, another lane tries a take-over. |
| `Renewal` | The answer goes to the closed connection. |
| `Renewed` | A term lasts from when the question was asked, which the answer repeats. So a late one prolongs nothing. |
| `Echo` | It marks a memory node as answering, until the connection's end follows. |

The rows without a test of their own come from reading the code, and from the simulator's sweeps, in which all of these but `Renew` arrive late.
