# Two wrong clocks erased keys, even after they were mended

**Status: bounded.** Since 0.5.0 [the steady time outlasts a restart](../steady-time.md), which replaced the witnesses. No start erases keys by the whole error any more. The rest of this note describes 0.4, and some of the tests that it names have gone or have new names.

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
| Have a node take its steady time from its peers at a start | A restart would no longer end the lag behind a leap that mended the clocks. |

**Cost.** A leap that mends all three clocks looks the same as one that spoils them. Keys are then late for as long as the leap was large, or until the nodes are restarted. A sleep that the kernel knows of is counted, and is no leap.
A time to live [is refused](a-late-deadline-stays.md) meanwhile. So it is in a range whose time is ahead.

**Tests.** `ClocksThatLeapTogetherCostAKeyNoMoreThanTheLeapHasLasted` and `ARangeWhoseTimeIsAheadSaysSoAndHarmsNoLaterKey` in `src/testing/sim/scenarios/expiry_test.cc`.

## A start hid the leap

A node that starts has seen no leap, so its steady time was as wrong as its wall clock. One restart among two wrong nodes erased a key with an hour to live.

**Fix.** A reading also says when the node started, and the node is a **witness** only of the time since. The range's logged time is known to have come. Keys expire no further than an unbroken chain of witnesses leads from there.
So it does not matter who has run longest, but who was running at a time that the range knows.

- All members together may vouch for a gap, as after a stop of the whole cluster. Each speaks with the nearer of its two times, so one that has seen the leap objects, and one that was mended after its start does not.
  The owner's clock must show the time too, if the range has kept its time. So memory nodes that all boot with a wrong clock erase nothing while the compute nodes' are right.
- Where there is no witness, the owner moves the known time on by its monotonic clock. A gap thus closes after as long as it is wide, which keeps the bound above.
- A range with deadlines logs its time with the first of them, [at once](one-absent-node-stops-expiry.md) after each start of a replica, before a join that brings them, and every ten minutes. No stored format changed.
- A reader's word that another range has reached a time counts as far as [a memory node bears it out](a-read-spreads-a-wrong-time.md). Without that, one seed of 1,500 had ranges lag by different gaps, and a read across them was refused under right clocks.

**Cost.** Those records, which a feed shows as an `expire` that ends no key. After a stop of all replicas, keys are late while one stays away, or while one or the owner has a slow clock.
A range that has never logged a time, as one that got its deadlines by a join under 0.4.0, needs all three replicas once before any key expires.

**What remains.** If all three start with clocks that are ahead, and the owner's is too, every clock agrees and none has seen a leap. After a stop of all, nothing tells that from a long stop. One by one, it is how an operator confirms a leap.
A range without deadlines has no known time, and takes its owner's clock for it. If that is as wrong as two replicas that have just started, a first `EXAT` there is taken for passed.
The owner's clock also stands in for a member that was declared lost. Otherwise two survivors would be late after each stop. It stands in [below level 2](amid-an-upgrade-keys-stop-expiring.md) too.
Demanding all three there instead would let one slow clock refuse every range's first time to live.

**Tests.** In `expiry_test.cc`, from `TwoNodesThatStartWithWrongClocksExpireNoKey` to `ASlowClockOnTheNodeThatHasRunLongestHoldsNoKeyBack`, and `OpenBugThreeNodesThatStartWithWrongClocksExpireKeys`. Also `clock_vote_test.cc` and `tests/test_wrong_clocks.py`.
