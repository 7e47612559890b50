# A key kept a late deadline for good

**Status: fixed.** The last case, three clocks that are wrong alike, ended in 0.5.0 with [a steady time that outlasts a restart](../steady-time.md). The rest of this note describes 0.4, and some of the tests that it names have gone or have new names.

A developer (a model) noted it as the cost of [the fix for early expiry](one-machines-clock-expires-keys-early.md).

**How it showed.** One replica was away, and another's clock was three hours ahead. A lock of 600 s lasted over three hours, also once all was mended. A forward leap of two clocks did the same.

**Cause.** Of two times, a time to live counts from the later, lest it come out short. The deadline is stored, so the error outlasted the doubt.

**Fix.** The write gets `BUSY` if some replica's clock says that its life could be too long by over 2 s and over 1%. A write whose condition fails sets no deadline, and is answered as usual.
A missing witness refuses only [a life that is shorter than the lag](one-absent-node-stops-expiry.md).

Correcting such deadlines afterwards was rejected. Clients and the feed have seen them, and the range would have to find those keys again.

**Cost.** Short locks cannot be taken while the clocks disagree so. After a leap of all three clocks that lasts as long as the leap was large, or until the nodes are restarted. Before, such a lock was granted and then did not expire.
Of 1,500 seeds, five with one wrong machine were refused so after healing. Three had also lost a node. In two that machine was slow, and presumably held an owner too.

**Tests.** `ClocksThatDisagreeLengthenNoLifeForGood` and `NoLifeIsCountedFromEitherOfTwoClocksThatAreFarApart` in `expiry_test.cc`, and `tests/test_wrong_clocks.py`.

## Three more ways

A developer (a model) found two by reading, and a reviewer (a model) found the third in [a test that had lost a case](../loosened-tests.md). Scenarios showed all three.

| How a life got longer | Fix | Test |
| --- | --- | --- |
| It counted from a range's logged time that was ahead of the clocks. | The lead counts as doubt, so the same rule refuses the write. | `NoLifeIsCountedFromARangesTimeThatIsAhead` |
| Two replicas started with the same wrong time while the third was away, so no replica disagreed. | The owner's clock may dispute a time that has no witness. | `NorDoTwoThatStartAheadIfTheOwnersIsRight` |
| A slow owner stood in for the known time of a range without deadlines, while a replica was away. The first key was late by its error. | The clock that the owner had when it took the range stands in too. If that was slow as well, the write is refused. | `AKeyExpiresOnTimeWhicheverOneClockIsWrong`, `AnOwnerThatStartsSlowGivesAFirstKeyItsLifeOrRefusesIt` |

Letting a time that is ahead run on would give new keys their right lives. But it would stay ahead for ever, and end every older key early.

**Cost.** A range whose time is ahead takes no short time to live until the clocks have caught up, which can be weeks. We first held that to be too high a price. But a lock that is granted there is held for those weeks.
An owner that took a range without deadlines while its clock was ahead believes replicas that start as far ahead, also after its clock is mended.

**What remains.** If the owner's clock is as wrong as the two replicas', every clock that answers agrees. That looks just like a stop of the cluster, so a range with deadlines refuses a life that is shorter than the error, and grants a longer one.
`OpenBugThenTheyLengthenALifeThatIsLongerThanTheError` shows it. A range without deadlines grants any.
