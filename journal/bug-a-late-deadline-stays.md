# A key kept a late deadline for good

**Status: fixed.** A developer (a model) noted it as the cost of [the fix for early expiry](bug-one-machines-clock-expires-keys-early.md).

**How it showed.** One replica was away, and another's clock was three hours ahead. A lock of 600 s lasted over three hours, also once all was mended. A forward leap of two clocks did the same.

**Cause.** Of two times, a time to live counts from the later, lest it come out short. The deadline is stored, so the error outlasted the doubt.

**Fix.** The write gets `BUSY` if some replica's clock says that its life could be too long by over 2 s and over 1%. A write whose condition fails sets no deadline, and is answered as usual.
A missing witness alone refuses nothing, so right clocks never cause this.

Correcting such deadlines afterwards was rejected. Clients and the feed have seen them, and the range would have to find those keys again.

**Cost.** Short locks cannot be taken while the clocks disagree so. After a leap of all three clocks that lasts as long as the leap was large, or until the nodes are restarted. Before, such a lock was granted and then did not expire.
Of 1,500 seeds, five with one wrong machine were refused so after healing. Three had also lost a node. In two that machine was slow, and presumably held an owner too.

**What remains.** In a range whose logged time is ahead, a life still counts from that time. A refusal there could last weeks, with nothing that an operator could do.
Two replicas that start with the same wrong time while the third is away show no disagreement.

**Tests.** `ClocksThatDisagreeLengthenNoLifeForGood` and `NoLifeIsCountedFromEitherOfTwoClocksThatAreFarApart` in `expiry_test.cc`, and `tests/test_wrong_clocks.py`.
