# Keeping a secondary's role, time and point

Testers broke four rules of [the first design](secondary-cluster.md). The options below were weighed on paper, and only the chosen ones were built.

## The order of phases

A recovery that finds no range served takes the phase from etcd's hint, whose number is old. A follower from before it then held a higher number than the promotion, and erased the cluster.

| Way | Verdict |
| --- | --- |
| Each call names the latest recovery | A follower need not restart for a recovery, so it would learn the new one and bring its old phase with it. |
| A writable range refuses the primary that it was promoted from | A rehearsal ends by following that primary again. And a demoted range would still take the old phase. |
| Write the hint with each phase | Three writes to etcd for each point, and the hint is still stale while etcd is away. |
| **Rank by the count of changes of role, then by the loads of all keys, then by number** | The hint is written when either count changes. So no phase of an old role beats a promotion, and none from before a recovery beats the load that mends it. |

A higher rank alone would let a stale proposal win: a promotion decided on a shown point outranks the load that has begun since. So a proposal names the phase that it follows, and the first range compares. Other ranges get only what it has decided.

A demotion is the exception, and needs no judge: nothing else can follow a writable phase, and every process derives the same one. So it reaches all other ranges while the first is closed.

Every node reads the level and the hint with each renewal of its lease, and puts them back if etcd has lower ones. A memory node also keeps the hint in a file, for an etcd that is lost while no node runs. That costs a compute node two more reads of etcd a second, and a memory node one more every four seconds.
We did not found a range read-only whenever etcd lacks a hint. A cluster that never was a secondary has none either, and its recovery would end with a promotion that nobody expects.

At first only the planner wrote the hint, so a range [was still founded writable](bugs/a-new-secondary-is-recovered-as-writable.md) if all were lost before its next look.

## Expiry

A range's time was the lower of its clocks and the point's time. With a point in the future, it went on during a load, and differently in each range.

| Way | Verdict |
| --- | --- |
| The point's time alone | A backup whose clock is a day ahead would end a day's keys for good, as a range's time never goes back. |
| Stop the clocks during a load | Ranges would still disagree while a point is shown. |
| The lower of the point's time and the follower's clock | The follower may run on the backup's machine. |
| **The first range takes the lower of the point's time and its replicas' clocks, and puts that in the phase** | All ranges have one time, which moves while they are hidden. One wrong clock ends no key early. |

It costs one reading of the clocks for each point, before the ranges hide.

## The feed

Loaded rows could have been marked as links, which would make one batch of all that a cluster did as a secondary. That may be weeks of changes, which the log would have to keep although nobody may read it. Ending the stream needs no new mark. A reader copies the store again, as it must after a switch anyway.

## Falling back

A half-loaded point could be undone only by a load from the folder, which needs the folder and room. But the ranges still have the shown point at their pins.

Cutting the logs back to the pins would need no room, but replicas have merged those records, and it would be a second kind of recovery. So falling back is one more load, whose source is the cluster's own pinned reads and whose target is the point that is shown.
Its rows may use the room that is kept for deletes.

It does not know which keys the abandoned load had changed, and so reads all keys twice. `weir promote` therefore first gives a load three seconds to end.
If a range is recovered meanwhile, a follower that helps waits for that range's reads until it is restarted.
