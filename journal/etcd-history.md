# Keeping etcd from filling up, and leases from running out

## The problem

etcd keeps every old value until someone compacts it, and by default nobody does. Each busy memory node writes a mark every 2 s, and a
mark takes 180 bytes of etcd's file (1,421,312 bytes at revision 7,952). etcd's quota of 2 GiB therefore holds 11.9 million: 6.9 days of
40 memory nodes, or 12 hours of 540. Then etcd refuses every put and lease until its alarm is disarmed. Requests go on, so nobody notices
until a node restarts. The manual's example had `--auto-compaction-retention`, but Debian's etcd and the defaults do not.

Writing the marks less often was no way out. They are what exposes an old disk, and any rate only moves the day.

## How much history to keep

Compaction takes the history of all keys, and other programs may share the etcd.

| rule | for | against |
| --- | --- | --- |
| The last so many minutes | Easy to state | Someone must remember which revision was when, so a node that starts on a full etcd knows nothing. The size grows with the nodes. |
| The last so many revisions | No state, and one size for any cluster | It takes history from an etcd that has no need, and overflows a small quota or one with large values. |
| By the room that is left | No state either. It fits any quota, and leaves an etcd alone that is small or compacts itself. | It needs the quota, which before 3.6 only the metrics page tells. |

Only the third was built. Compaction begins at a sixteenth of the quota, and keeps one revision for each free 16 KiB. If a revision takes
*s* bytes, that rule alone settles at *s* / (*s* + 16 KiB) of the quota, which is below the quota for any *s*.

With the default quota, the size therefore swings between about 22 and 128 MiB for any number of nodes. Only the pace differs.

| memory nodes | marks a second | between compactions | least history, 120,000 revisions |
| --- | --- | --- | --- |
| 40 | 20 | 8.5 hours | 100 minutes |
| 540 | 270 | 38 minutes | 7 minutes |

That table is worked out. This one is measured, with etcd 3.4.23, a quota of 32 MiB and one node. A script wrote the marks of 40 or 540
names at about 480 a second for 400 s, one run each. The rule predicts 0.35 to 2 MiB.

| program | names | marks | in use after the first 30,000 | the file at the end | compactions |
| --- | --- | --- | --- | --- | --- |
| 13947fe | 40 | 186,758 | Up to 32 MiB, and then the alarm | 32 MiB | 0 |
| Now | 40 | 191,282 | 0.39 to 2.15 MiB | 2.15 MiB | 19 |
| Now | 540 | 194,190 | 0.51 to 2.12 MiB | 2.19 MiB | 21 |

Every node does this, and none is elected for it: a full etcd grants no lease, so it cannot elect anyone. Each pauses a quarter of a second
for every running node, so etcd sees about four looks a second from a cluster of any size. Watches needed no change, as one that etcd
cancels was already followed by a new listing.

## An etcd that is full already

The quota counts the file, which compaction does not shrink. So a node compacts, waits until that has ended, defragments each member and
disarms the alarm. A wrong disarming is harmless, since etcd raises the alarm again at the next put. A node that is starting waits for as
long as etcd gets emptier. On an etcd that 11.9 million marks had filled to 2 GiB, a node served after 210 s, and the file had 52 KiB
(one run, at a load average of about 100 on 32 cores; the marks were written 128 to a revision).

Two guesses were wrong.

- **That etcd's figure for the bytes in use shows when compaction has worked.** Freed pages count as used until the next write, and a
  full etcd takes none. It said 1,064,960 bytes after a compaction that left 32,768. So a member is also defragmented whenever that is cheap.
- **That the same rule could serve under the alarm.** It kept the last two revisions, and a full etcd makes no more. When those were the
  deletion of the keys that had filled it, it stayed full. Under the alarm all history goes.

## A frozen member

A compute node's lease lasts 3 s and was renewed after 1 s, with 2 s for an answer. So one frozen member used up exactly the lease. A longer
lease would have delayed the planner's replacement. Instead a renewal gives each of several members 400 ms. If that fails for two leases'
time it goes back to 2 s, as all members may just be slow.

That was enough for a follower, but not for the leader. Before 3.4.31 a leader that wakes revokes the leases that ran out by its own count,
although its successor has renewed them. No way of renewing helps there. But it cannot revoke a lease that it has never heard of, so each node
moves its keys to a new lease when it sees etcd's term change. With the leader frozen for 6 s:

| | runs in which a lease was lost |
| --- | --- |
| 13947fe | 1 of 1 |
| Short time-outs alone | 5 of 10 |
| With the new lease | 0 of 16 |

A leader that wakes after its successor's election, but before the nodes have moved, could still revoke. That did not happen in 48 freezes of 1 to 4 s.
A node that does lose its lease registers again at its next renewal.

A drain hung on that lease, so that it would end with the process. It now has no lease, and the node deletes it when it stops and when it
starts. The price is that a crashed node shows as draining until it starts again or is declared lost.

## Members that refuse

The client took any HTTP 4xx for the whole cluster's answer. But etcd's statuses say little: 429 is a full database, a large request or a busy
member, and a learner answers 503 in 3.4 and 400 in 3.6. Now every refusal sends the call on to the next member, except the two that are
answers: a lease that is not found, and a revision that is compacted. The cause is read from etcd's words. No etcd 3.6 was at hand, so its
learner is tested with a mock.

## What the marks cost etcd

Without witnesses, 40 memory nodes together wrote up to 2,000 marks a second while a peer was away or slow. At 120 a second, three members together used most of a core.
