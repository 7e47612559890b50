# A copy that had missed a split was cloned, and a dispute never ended

**Found by** a developer (a model), when a change of timing made a scenario fail. Two copies differed on a key while the third was stopped, and the range was split. The third returned, and the key stayed refused for good.
Without that change, the scenario failed as well in 21 of 24 slightly shifted runs. It had passed by luck.

**Cause.** The upper part's owner found the returning node empty, and filled it from a peer before it could apply the split to its own rows. A clone is no witness.
A member got time to apply a split only in an owner's first 500 ms.

**Fix.** It also gets 500 ms from when it is first found empty, unless the quorum needs it. A trial of that rule passed all 24 runs.

**Cost.** A node that missed a split, and cannot apply it, is filled half a second later. One that takes longer than that to apply it is still cloned, and `SET` then ends the dispute.

**Test.** `TwoCopiesThatDifferRefuseJustThatKeyUntilTheThirdTells`, unchanged.
