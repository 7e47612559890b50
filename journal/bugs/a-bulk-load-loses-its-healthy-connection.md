# A bulk load was refused in part when its healthy connection was replaced

**Found by** a developer (a model), who [stalled the nodes of the process tests](tests-assume-that-no-node-stalls.md).

**How it showed.** `tests/test_bulk_loads.py` failed in 3 of 119 runs with stalls of 150 to 300 ms. One load of 6,000 commands got 1,409 times `BUSY the key's owner is busy`. No node was fenced, and no range had moved.

**Cause.** A load's writes are sent again whenever the owner refuses them, a thousand or more at a time. The client took the owner's silence about them for a lost packet, and replaced the connection, although this one never left the process.
Its ping had probably queued behind the writes, which I did not trace. All writes in flight were then in doubt, and an owner refuses such a write for good. The metrics of the second failure had one replaced connection, 1,572 logged refusals and as many `BUSY` replies.

**Wrong guess.** I first suspected that the stall had ended the connection's standing as a load.

**Fix.** A client already tries no second connection to a lane that answers late. A refusal is prompt, so it hid the overload. Now a refusal whose call is sent again rules a second connection out for one second.

Under the same stalls, 41 of 60 runs opened a second connection before the fix. One of them replaced the first, and that run failed. After the fix, none of 60 opened one.

**Cost.** While a bulk load waits for a busy lane, a lost packet holds that connection for TCP's 200 ms. Not measured.

**What is left.** A write that falls into doubt in another way is still refused for good by a busy owner: when its connection breaks or is replaced before the first refusal, or its commit takes over two seconds.

**Test.** `LineTest.ALoadThatWaitsForABusyOwnerIsNotPutInDoubt`.
