# Two wrong clocks erased keys, even after they were mended

**Status: bounded, but open in part.** Two wrong clocks still erase keys if one of those nodes starts while it is wrong.

**Found by** an independent tester (a model), on expiry.

**How it showed.** Two memory nodes' clocks were 40 days ahead for 3 s. Long after they were mended, a `SET` with `EXAT` in 30 days got `OK`, and the next `GET` gave nil.
A hundred keys with 30 days to live vanished from another range when it was joined to that one. The status was healthy.

**Cause.** The range's time followed the two clocks at once, and never goes back. Neither a write nor a join compared it with the clocks.

**Fix.**

- Each memory node keeps a **steady time** beside its wall clock. It runs by the monotonic clock, and closes any gap by at most a second in each second. A time expires keys only once some replica has reached it
  by both. So a leap of any size, in two clocks or in all three, costs a key no more than the leap has lasted, plus a second. The mirror image keeps a backward leap from shortening new deadlines.
- A write is refused if it names a deadline between the clocks and the range's time.
- A range is not sealed while the range below has a time that it has not reached, by its log or its clocks.
- Owners report a range whose time is ahead, or held back behind a leap.

**Rejected.**

| Idea | Why not |
| --- | --- |
| Follow a leap in full once it has lasted some minutes | A bad time server easily lasts longer, and then all is lost as before. |
| Follow it if all three clocks agree | One time server usually feeds all three. |
| Expire by the slowest of the three | One slow clock would keep every lock for ever. |
| Let a steady time fall at once | A clock that went back and was mended would stay behind by the whole error. |
| Keep the steady time across restarts | Nothing on a machine tells how long it was off, except the clock in doubt. |
| Go by the steady time of the replica that has run longest | If that one started with a slow clock, a single fault would keep every lock. |
| Have the owner carry a node's steady time over that node's restart | Not built. It would help only until the range moves to a lane that never read the old time, and a restart would no longer end the lag behind a leap that mended the clocks. |

**Cost.** A leap that mends all three clocks looks the same as one that spoils them. Keys are then late for as long as the leap was large, or until the nodes are restarted. A sleep that the kernel knows of is counted, and is no leap.
A key that is written during a wrong forward leap keeps a deadline that is late by the leap. In a range whose time is ahead, new keys still expire late.

**Tests.** `ClocksThatLeapTogetherCostAKeyNoMoreThanTheLeapHasLasted` and `ARangeWhoseTimeIsAheadSaysSoAndHarmsNoLaterKey` in `src/testing/sim/scenarios/expiry_test.cc`.
