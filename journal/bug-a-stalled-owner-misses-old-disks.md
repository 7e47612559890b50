# An owner that stalls does not notice old disks (open)

**Found by** a developer (a model), whose stalls failed `test_old_disks.py` in 4 of 12 runs. That was taken for a fault of the test. An independent reviewer (a model) found that the manual promised more.

**How it shows.** Three memory nodes return on old disks, and etcd has lost their marks. The owner still runs, but stands still just then. Another node opens the range without an acknowledged write. The owner wakes, and the status is healthy.
Without the stall the range closes, as it should.

**Cause.** Only the owner remembers its commit point, and only its own take-over uses that.

**A fix, not tried.** A take-over that has no majority of voters first asks all registered compute nodes for the highest commit point that they know of the range. It waits for the last owner's node until that answers or has restarted, or an operator gives it up.
So after a crash of two memory nodes, a silent compute node would keep its ranges closed. A cheaper half is for a deposed owner to compare its commit point with its successor's log. That would report the loss, but only after wrong answers.

**Test.** `tests/test_open_old_disks.py`, expected to fail.
