# One superblock in each half

## The problem

A memory node's `files/` and `journal/` can each go back in time alone, and a node that runs on such a pair destroys writes in the newer half: it trims the real journal, or saves
checkpoints that point past it. Three releases each added a file against one form of this (`node-pair`, `node-run`, `node-shared-run`), and testers kept finding another. These were reproduced on
0.1.3, each by a test that now passes:

| Form | What 0.1.3 did |
| --- | --- |
| A half that was copied during the latest run, after a stop or a crash | Started, in 4 of 4 cases |
| Journals put back and declared `disk-replaced`, with no marks in etcd | Noticed no loss on any of three nodes |
| The first start after 0.1.0 with `files/` unmounted | Started |
| A `cp -al` backup of a half of 0.1.0 | Started |
| A half, or the journal's files, deleted under a running node | Reported nothing for 60 s, in 4 of 4 cases |

They have two causes. The halves were compared only by numbers that changed once a run. And what the contents showed was learnt only after the start had begun to change them.

## The design

1. Each half has one superblock, with the pair's id and a stamp. The stamp is renewed before each mark that has moved.
2. One pure function, `Judge`, decides. It runs on the superblocks alone, and again between the journal's replay and its first write.
3. All that concerns the old files is in `memory/node/migration.cc`.

The stamp is saved *before* the mark. So a copy that has the current stamp also reaches the mark, and the only old journal that still passes is one that
[nothing can tell from a power cut](bugs/two-disks-that-go-back-lose-writes.md). An old `files/` with the current stamp is refused as soon as the journal has a receipt that it cannot meet; without one, the journal still has all that it lacks.

## Options

None of these was built but the last, so they have no numbers.

| Option | Why not |
| --- | --- |
| Refuse every start that notices a loss | A damaged journal and a whole old disk must heal with no operator. Only a stamp tells them from a left-over half. |
| A stamp at each checkpoint | It would add nine syncs to each, and receipts already give that precision. |
| One counter, and a tolerance of one step | A start must jump to the run's number, and a crash amid that jump would look like an old half. |
| Use the stamp as the mark's run | If the clock has gone back, a long run's count overtakes the next run's number, and a fork passes. |
| A trial start on disks that discard writes | It replays the journal twice. The journal's recovery already read all before it wrote, so one callback was enough. |
| A new file name, and a stub to stop old releases | Every release reads `node-identity` first. As version 2 of that file, the superblock needs no stub. |
| Put the life, the clean stop and the `--ack` record in it too | Those describe the contents of `files/`, not the pair. They grow with the number of ranges, so they cannot always be overwritten in place, and the life changes on the flushers' threads. They stay in `replica/`, where the simulator cuts the power at each step. |
| Check the link count at each commit | It adds a system call to every commit, and sees neither `files/` nor an idle node. |
| **A stamp and a shared stamp, overwritten in place** | Chosen |

## Old folders

They have no stamps within a run, so the first start judges by the contents. Those signs can be innocent, and `disk-replaced` would be too dear an answer, as it gives up all the node's copies. So there is a second
file for that start alone, `folders-match`. No sign shows on the twelve released clusters in `tests/released`. Old files and old journals written by the real 0.1.0, 0.1.1 and 0.1.3 are refused, with and without marks.

Without receipts the signs are not complete. By reasoning, not seen: an old `files/` of 0.1.0 passes if the journal has not been trimmed beyond its newest checkpoint, and each range that it lacks a flush of
has not been written since. Nothing on either disk then differs from an idle range. No sign shows either for an old journal that crashed, has no mark, and still reaches every checkpoint.

Such a folder loses no write by itself, as an old `files/` cannot have the token of the node's last stop, and so gets no vote. Two of them did, up to 0.4.1. The token could have told them, but the marks of 0.1.0 have none.
Counting every such start as a loss would have closed ranges of each cluster that is upgraded from 0.1.0, with no way out but to accept a loss.
Since 0.5.0 such a checkpoint makes its node [unvouched](old-disks.md), and the operator is asked. `TwoOldDataFoldersThatShowNoSignStayClosed` shows that in the simulator.

## Wrong guesses

- I expected a young node of 0.1.0 to have its data in the journal alone, so that an empty `files/` could be genuine and every such node would need `folders-match`. A build of that release showed that it saves a
  checkpoint as soon as it founds a range. So an empty `files/` beside a journal with ranges is always suspect, and a young node needs no step.
- I expected a refused start to change no byte. But opening a half removes its temporary and spare files (16 of 104 in one killed sample), and the engine removes sorted files that no checkpoint lists. Neither depends on the other half, so both stay.

## Cost

A renewal overwrites six sectors and makes nine syncs, on the clerk's thread, every 2 s under load and never at rest. Its effect on write latency was not measured. If `files/` hangs, the node's marks stop too.
A copy of a running node's folders that is not one snapshot may now need `disk-replaced`. So may a needless `disk-replaced` cost a refill, where it used to be ignored.
The first start after 0.1.3 must make files, which it cannot on a device that another program keeps full.

## Tests

`tests/test_folders.py`, `tests/test_folder_upgrades.py`, `src/memory/node/folders_test.cc`, and `RecoveryTest.AStartThatIsRefusedBesideAnOldHalfCostsTheOtherNothing`. The simulator has no superblocks.
