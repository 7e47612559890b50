# A late recovery order whose nodes were silent twice brought old values back

**Found by** reading, as [what an earlier fix left open](../recovery-by-founding.md). Two scenarios then reproduced it at the first try.

**How it showed.** An order was planned while three nodes were away, and was then held up. Those nodes returned, and the keys went on at them alone. They were away again when the order reached a lane that knew no route.
The lane found no later copy, and no node that had fallen silent since the plan. So it founded a range from the old copy, and served old values.

| How the keys went on | What it takes besides | Outcome |
| --- | --- | --- |
| The range below joined them, and moved | The owners never heard of the order, as after a loss of etcd's data | The old value stayed, also once all nodes were back. |
| A second recovery reopened them | Nothing | The old value was served until the lane heard of the later range. |

**Cause.** The lane took "the same nodes are silent" for "nothing has changed". In both cases the nodes that answered had evidence, and it was not used.

**Fix.**

- The order says where the nearest range below ends of which most members answered and agreed. If its search is not complete, the lane needs such a range too, ending there or higher. A committed join, seal or move
  is on one member of any majority, so a range that has slipped away to silent nodes has none. `quorum::RangeBelow` is this rule, for the plan and the lane alike.
- An order expires if any copy of its keys has promised a later leap. A recovery fences the old copies with its epoch, but the lane looked only at what they had logged. Plans now choose an epoch above all promises too.

| Option | Verdict |
| --- | --- |
| Name the range below only if it is served when the plan is made | Built first, and the scenario still failed: a range that merely lacks an owner can join later just as well. |
| Require the very members that the plan saw | Not built. The planner replaces silent members during a recovery, so orders would keep expiring. |

**Since 0.5.** By [the rule of histories](../histories.md), nodes that were away when an order was planned never return. So `quorum::RangeBelow` is gone, with its two scenarios.
