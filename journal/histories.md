# A node that took no part in a recovery never joins again

## The problem

Up to 0.4.1, a node that a recovery had given up could come back at any moment, and any starting node could write the cluster's record. We counted what followed from those two freedoms:
five rows of lost data or wrong answers in the known issues, and four of service.

| What went wrong | Note |
| --- | --- |
| A recovery was undone by one that left no record. | [a-forgotten-recovery-undoes-the-next](bugs/a-forgotten-recovery-undoes-the-next.md) |
| A merge of two histories dropped keys, a whole range, or later writes. | [keys](bugs/a-merge-drops-keys-that-only-the-other-reopened.md), [a range](bugs/a-range-whose-first-key-was-reopened-is-dropped-whole.md), [writes](bugs/a-replaced-range-takes-writes-while-its-successor-is-closed.md) |
| Given-up nodes served old data beside an empty etcd. | [cut-off-nodes-serve-after-a-recovery](bugs/cut-off-nodes-serve-after-a-recovery.md) |
| New nodes founded a second cluster. | [a-wiped-etcd-gets-a-new-cluster-id](bugs/a-wiped-etcd-gets-a-new-cluster-id.md) |
| A rival's etcd stopped every node, or a refused node stayed listed. | [stops](bugs/an-old-etcd-stops-every-node.md), [listed](bugs/one-more-recovery-lifts-a-refusal.md) |
| A restored etcd made compute nodes drop healthy memory nodes. | [a-restored-etcd-withdraws-running-nodes](bugs/a-restored-etcd-withdraws-running-nodes.md) |

Each earlier fix had added a mechanism, and most left a remainder. Two attempts had failed outright: a wait for nodes that bring a recovery lost 61 to 91 acknowledged writes in each of three runs, and a narrower bar for merged ranges broke 2 of 46 scenarios.

## The rule

- A recovery begins only once every memory node answers or is declared lost, and only if it can reopen all closed keys.
- It names its survivors in the lineage. Used folders that lack that entry and are not named in it are refused for good. A compute node that missed it ends, and starts afresh.
- Nodes check this at etcd and in every handshake. Histories are never merged.
- Only `weir init` founds a cluster, or puts one back while no node runs.

That let us delete the merge, the check of a node's promised leaps, the wait before a founding, the giving way of a new cluster, the withdrawal of addresses, the voiding of tokens,
the split of reopened keys, the search for the range below, the spot checks, the reopening in turn, and the clock in a recovery's epoch.

## The options

We built only the first of each group. The others were judged by reading.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who is listed? | The survivors | The retired: a wiped etcd cannot list them. |
| For which recoveries? | Only the latest, as its survivors had passed the earlier ones | All: every call to etcd reads the record, which would grow by some 35 bytes a node with each recovery. |
| Where does the command learn a survivor's pair id? | From its handshake | From etcd: for some seconds after a restore, a member's record may be of other folders, and the best copy would be retired. |
| A recovery amid an upgrade | Refused until level 3 | Survivors at level 2: a node of 0.4.1 drops fields that it does not know when it rewrites the record. Raising the level unasked would close the way back. |
| How is a cluster founded? | By a command | By a setting, which would stay in the file and found the second cluster again. |
| Who judges in a handshake? | The side with the later recovery | Sending the whole lineage, which has no bound. |

## What we got wrong

- **"A starting node never writes the record."** Commit 102ff812 built that. After etcd was restored from before a recovery, the survivors only waited, and the given-up nodes were admitted and served the old value, in 2 of 2 stories of an independent tester (a model). 0.4.1 had served the new one.
  So a starting node does add its recoveries to a record that exists. It only never creates one.
- **The first design kept the recovery's order of steps.** It could reopen one range and then say "bring back X" for the next, although X was retired by then. All refusals now come before the entry.
- **The command of 0.4.1 could still order a recovery**, which retired nobody and met none of the old guards. Lanes now refuse its orders.
- **A node that is declared lost kept losing its address.** Its owner then dropped a quorum that it still had, and a test's recovery went ahead on a range that had been served. The handshake has taken over that job, so the address stays.

## What it costs

- A script that starts nodes by hand needs `weir init`, which takes 6 s because the nodes of a lost cluster must get the chance to call. `weir local` knows its folders, and waits only if a node runs.
- One silent node can no longer be left for later. The operator must bring it back or give up its data, even if no closed range needs it.
- An interrupted recovery has retired its nodes although it may have reopened nothing. Their keys can still be dumped beside an etcd of their own.
- `weir upgrade finish` retires the nodes that are declared lost. Before it, a recovery of 0.4 that left no record is no longer noticed by its leap.

## What is left

Both cases are in [the note on cut-off nodes](bugs/cut-off-nodes-serve-after-a-recovery.md): nodes that are declared lost and still run together, and an etcd that goes back to before the recovery.
In the second, retired nodes and a new compute node can serve until a survivor reaches that etcd. A running survivor tries twice a second.

That was a bug if the survivors are cut off from etcd but answer, as they refuse that compute node's calls and so tell it enough. The commit "Plan nothing while a memory node knows a recovery that etcd lacks" had a refused planner plan nothing.
It did stop, but the old value was served all the same (1 of 1 runs), as take-overs need no planner. So we took that out. [The fix](hearing-the-memory-nodes.md) isolates the refused node.

The step that mends the second case has a price, which a reviewer (a model) showed in 1 of 1 runs. Folders that had a recovery beside another etcd bring it to the cluster's own, and all its nodes stop as retired. No data is changed.
No node can prevent that by itself. Take two runs in which some folders get a new etcd by `weir init --from`, have a recovery there, and then meet the first etcd and its running nodes.
In one they are a clone. In the other they are the true cluster, which was cut off from its etcd and gave up the nodes on that side. All bytes are the same, and in the second run the old side must stop. Only the operator knows which it is.

| Option | Verdict |
| --- | --- |
| Refuse a recovery that would retire a node that etcd hears from | The given-up nodes of the second run would serve old data for good. That trades a stop for wrong answers. |
| Treat each `weir init --from` as a new branch | The same, once etcd is restored from a backup of before that command. |
| Give the clone's folders a new cluster id | The command would have to rewrite two superblocks on every machine. |
| **`weir init --clone` adds an entry to the lineage that no etcd is ever given by a node** | Built. Nodes save it like any recovery, so no format changes. |

The manual's way to read retired folders now uses that command. It also keeps out a clone's folders that had no recovery, whose logs have gone another way. A clone that is made without it is as before, and the manual says so.

## Tests

`init_test.cc`, `lineage_keeper_test.cc` and `known_lineage_test.cc` test the rules alone. `tests/test_retired_nodes.py`, `test_rival_histories.py`, `test_newcomers.py` and `test_recovery.py` test them on real processes.
The simulator has no handshake, so its operator empties the disks of the nodes that a recovery retires.
