# Three copies of the feed's log

## The problem

The feed's log could have too few copies without anybody knowing, so that one more fault expired a cursor early. Three tests on real nodes showed it, and were expected to fail.

- A replica that catches up from a checkpoint skips a stretch of the log, which then had two copies.
- The scrub did not read the feed's files, and a file that a reader had found damaged still counted as a copy.
- A repair gave up on files that were damaged or found no room, and the status then called the cluster healthy.

All three had one cause. The planner [looked for short files only after a change of disks](bugs/a-drained-node-keeps-the-feeds-log.md), because replicas write and remove their files at different moments, so the newest and the oldest always seem short.

## The rule

**Each file must be covered by three nodes. A node covers what it has in sound files, what it is about to write, and what it has removed on purpose.** It lists the last two as *excused*.

Nothing seems short any more unless it is. So the planner looks all the time, and the status works out the same plan from the same listing. It waits while that plan has copies, and names the files that the plan must leave short.

- An open piece excuses all later positions of its stream. Its present end would not do: nodes are listed at different moments, so a peer's file may reach further. If the replica skips, the piece closes, and the gap shows.
- A file counts as removed on purpose if its time was up, its stream ended, a purge took it, or its room was needed. Otherwise a full disk would be sent what it has just dropped, and a purge what it has just removed. `WeirFeedLogDropped` reports the drops for room.
- A file that the scrub, a reader or a copy finds damaged or missing stops counting. It stays until sound files on its node cover it, as its other sectors may be the last good ones.
- Nodes list their room, so the plan passes over a full node. It used to choose the same one three times, and give up.

The repair's frozen first listing, its counts of tries and its rest after giving up are gone.

## Options

Only the last was built.

| Option | Against |
| --- | --- |
| A node reports that it has lost something, which starts the old repair | Each repair copies the newest and oldest files of all ranges. A move looks like a skip, and a restart forgets the report. Files without room stay unnamed. |
| Ignore files that are very young or near their end | An idle replica may not flush for a day, so no age is safe. A file's name does not give the retention. |
| One node's removal for age excuses all nodes | It would save the copies after a restart, but one wrong clock would stop all repair. |
| **Each node says what it is excused from** | See the cost. |

## The upgrade

Nodes of 0.4.1 excuse nothing, its planner repairs only after a change of disks, and its `weir status --wait` waits for the digest in etcd. A new status that judged by the files could wait for a copy that an old planner never makes.
So below level 3 excuses are ignored, and the log is repaired once for each change of disks, as before. The digest, `RepairsAlways` and the planner's own list of damaged files can go in the next release.

A cluster of 0.4.1 was upgraded under writes, once with the compute node first and once with it last. Each memory node came back on an empty disk. Both releases' `status --wait` returned within a second at each step, and the cursor from before gave all its changes.

## Cost

- Every pass and every `weir status` lists all files. Planning for 810,000 files on 40 nodes took 0.9 s, in one run of an `-O1` build on a busy machine. The planner decides nothing else meanwhile. The listing itself was not measured at that size.
  Since then a node's files are first merged into runs, and only the files of a run that three nodes lack are looked up one by one. That was not timed, and the listing is as large as before.
  Now [the nodes merge the runs themselves](three-hundred-processes.md#the-feeds-files), and files are listed only while something is short or a node drains.
  After a pass that finds nothing, the planner rests 50 times as long as it took, from 5 s to a minute.
- A node forgets its removals when it restarts. It may then be sent the oldest files of its ranges once more.
- After a replica was far behind, `weir status --wait` also waits for the log that it skipped.

## A wrong guess

**That every survey says which disks there are.** An idle planner takes inventories only every ten seconds. The first version began a pass only then, so a repair that had to try two damaged sources took 20 s, and it dropped its connections in between.

## What is left

- The scrub reads a file once in `--scrub-period`, and starts again with a restart. With the default day and a retention of an hour, most files are gone before it comes. Until a read finds it, damage counts as a copy. A restart also forgets the damage that was found and not yet repaired.
- Two files that are damaged in different sectors are not merged into a sound one. The status names them.

## Tests

The last four of `tests/test_feed_copies.py`, `FeedHandoverTest`, and `ExcusesWhatItWillWriteOrHasRemovedButNoFileThatItLost`.
