# Who may vote

## The problem

A take-over met a node that held nothing of the range, and had to guess: it never had the range, or it lost it. The log's
`complete` flag was the only evidence, and the guess went wrong both ways. Each case below is now a test in
`tests/test_voting.py`, and all nine of those fail on 13947fe.

| Faults | 13947fe | Why |
| --- | --- | --- |
| B sleeps over a split, C dies just after it, A and B take writes and are then wiped | The upper range served nil for those writes | C's copy was from before `complete`, so two empty nodes "had only missed the split" |
| B sleeps through more than the pools hold and a split, then C dies | The upper range stayed closed | B copied the parent's checkpoint, never made the child, and counted as lost |
| One node is dead, another stops cleanly and starts | Closed | Every start meant quarantine |
| After a power cut one node is declared lost | Closed, although an empty node under its name reopened it | The rule needed an answer from every member |
| All disks are restored to before a join, and etcd is kept | The restored range was erased on every node | A route was taken for proof of the join |

The simulator's [mode beyond the promises](beyond-the-promises.md) found the first in 25 of 1,000 seeds.

## Options

| Option | Why not |
| --- | --- |
| A vote belongs to a disk, as in Raft: an intact copy votes at once after a crash, and a lost one is replaced as a new member | One disk that went back unnoticed would then lose writes whenever the other holder is slow to answer. Weir promises that one old disk is harmless. Under `--ack memory` each crash would also cost two changes of replica set in every range. |
| The sleeper vouches for itself: when it copies a checkpoint from past a split, it notes the keys that it has skipped | It needs intervals of keys, since it knows the id of neither the child nor the grandchildren. They would have to outlive joins and moves of the parent, and be dropped some time. Weighed on paper only. |
| Keep the parent's log until every replica has applied the split (13947fe) | The pool bounds it: 160 KiB was too much in the scripted run. |
| The log names each member's life and incarnation, and a split hands them to the child (chosen) | One record for each range whenever a member has restarted, and about 25 bytes a member in the range's state. |

What made the last one small is that the founders state a plain fact: this life began before the range did. Nothing has to have
caught up for that to be true, so an owner writes an identity as soon as it sees one. A node that was wiped a second ago is
a full voter of a range that is split off now.

Copies that exist keep their own standing, instead of being judged by their node's life as well. Otherwise a gap in two nodes' journals
would close even the ranges whose checkpoints cover it.

## What went, and what stayed

| Mechanism | Now |
| --- | --- |
| Two or three suspects allowed before `complete` | Gone |
| `ClearIfNew` | Gone |
| Extra log kept across a split | Gone |
| The round that confirmed a rejoin | Gone: the commit of the identity record is that round |
| Burying on a route | Gone: it takes the heir's owner, confirmed by a quorum |
| The rule written again for the status | Gone: both call `quorum::Decide` |
| The `complete` record | It only drops the founders. After it, a disk rolled back to before the split is noticed, as it was before. |
| The two waits for a split to arrive | They no longer decide anything. Without them a replica that is a millisecond behind would copy the whole range. |
| The search of all nodes but one | It compares ranks. Dropping it, as a rule of disks allows, would revive a moved range after one wipe and one later rollback, which 13947fe survived. |
| The lane's memory of what it committed | It notices rollbacks that nothing else can. |
| The second round trip | See below. |

When a take-over learns from a tombstone, a search or a route that all its copies are stale, it now tells them so, as it did for
its own commit point. The status reads only the copies, so without that it said "waiting for a new owner" for ever.

## On separate machines

Three compute and four memory nodes, with recorded Redis clients and 15,000 checked writes a second, at a60af3a. No answer was wrong, and no node
noticed a loss that had not happened.

| Faults | Result |
| --- | --- |
| 16 in 140 s: cuts and pauses, and power cuts of one and of all memory nodes | Writes were back within 2 s of each cut of all, of which 1 s was the wait before the start |
| One node loses power and stays away, and another is stopped cleanly and started | All 34 ranges served |
| All then lose power, and three return | 20 ranges closed, and the status advised `node lost`. That reopened and refilled them. |

## Wrong guesses

**That the second round trip could go.** It shows that no member has forgotten its fence before the last one answered. I reasoned that a
node can only rejoin by an identity record on the other two, so that the second reply would void the first. The code ran without it and passed 300
seeds. [The model](voting-model.md) found the hole within minutes: after a take-over of all three, the wiped node counts towards the commit of
its own identity record, which a lagging voter then need not hold. Two mends work or nearly work:

| Mend | Why not |
| --- | --- |
| Such a take-over waits until its voter holds the start record | One lagging, frozen or full replica would hold up a range that the other two can serve |
| Its second round trip puts that voter in quarantine | An empty voter has nowhere to keep that across a clean stop |

So it stays. It could overlap the `Sync` that follows it, which would save the same time.

**That a split's child could go on inheriting its parent's standing.** A node that has lost only the child's checkpoint has a sound
parent, and would make the child again with a clean record. The founders now judge it. Only logs of 0.1.0, which name none, still inherit.

**That etcd's token alone was enough for a clean stop.** A cold backup has etcd and the disks at the very same stop, so restoring etcd and
one node would make an old disk a voter. Hence an incarnation for each start, rather than one that a clean stop keeps: any peer that saw the
next start now knows better. If no peer did, no rule can tell that case from an honest restart beside a dead node.

**That a range's copies are its three members.** The model found that the search's one excused node can be the only holder left: a range
moves from ABC to BCD while B sleeps, A is wiped, C is rolled back unnoticed, and D is silent. Requiring the nodes that the route names would
narrow that, for one more special case. But the planner frees A only once B has caught up, and the cluster is not healthy before then. So this
is the stated limit, a rollback together with a second loss, and the docs now count a copy that the range is moving away from.

## Not closed

- A compute node that is cut off from etcd goes on believing an old `node lost`, and counts that node as the one loss.
- A range with a lost copy and a crashed one waits while two unrelated memory nodes are silent, as before.
- A range that 0.1.0 left with a member that never had it counts that member as lost. Upgrade a healthy cluster.
