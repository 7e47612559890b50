# A quick rolling restart fences a node with a long lease (open)

**Found by** an independent tester (a model), on take-overs. Release 0.4.0 does the same.

**How it showed.** Each memory node was stopped as soon as `weir status --wait` had passed for the last. Under `--lease-timeout=1s` all 8 later stops gave a writer one or two `BUSY` replies, and under 10 s, 5 of 8 did. The default lease refused nothing, and neither did a pause of 2 s.

**Likely cause,** from reading. A long lease asks its witnesses only every 250 ms. So the restarted node's readings may begin after the last of the node that stops next, and for a moment two witnesses are lacking.

No fix was tried, and it has no test.
