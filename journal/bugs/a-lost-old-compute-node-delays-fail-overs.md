# A lost compute node of release 0.3 delayed every fail-over

**Status: fixed.** An independent tester (a model), on the operator's tools, found it.

A compute node was frozen during an upgrade, was declared lost, and woke after `weir upgrade finish`. Each death of another compute node then left ranges unserved for 3.1 to 4.2 s, and the status was healthy.

## Cause

The old node kept its leases with the memory nodes. They offered it vacant ranges and refused its fences, and its claims covered the ranges until it gave up.

## Fix

A memory node offers nothing to a compute node that lacks the level of its folders, and that node's claims cover nothing. The wire version tells which nodes those are. The tester's six fail-overs then took 0.13 to 0.20 s.

## Cost

None. Memory nodes of release 0.4.0 still make such offers.

## Test

`Leases.ANodeThatLacksTheLevelIsOfferedNothingAndCoversNothing`.
