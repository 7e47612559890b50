# Keeping split-off keys dead after a join

A split copies nothing, so the lower tree's runs and memtables still hold the upper keys. Only its bounds hide them. A join
widens those bounds, and a key that the upper range has since deleted would come back.

| Option | Why not, or why |
| --- | --- |
| Rewrite the shared files first | A join is a log record, which must be applied without waiting for the disk. |
| Masks: an interval and a version below which entries are dead | Every reader would compare versions for each record, and something must find out when a mask can go. |
| **A cut on each run and sealed memtable** | A split lowers the cuts, and a widening touches none. Readers clip their interval once for each run. A cut goes with its run. |

Cuts suffice because a tree's start never falls. Three cases needed more:

- A job that was planned before a split and is installed after the join has the old keys in its output. The tree keeps a cut
  for the flush and the merge under way, and for a rebuild that waits.
- A merge's output has no cut, so it does not move a file that reaches past its run's cut.
- A split and a join can restore the bounds, by which a repair used to notice that it was void. It now asks the tree.

## The first test proved nothing

Random joins were added to the model test, and it passed. It also passed with five of six rules removed, one at a time: a
stale key shows only if it is deleted between the split and the join, and is read before a merge happens to drop it. With a
step that splits, deletes and joins at once, and reads those keys after each job, each of the five removals fails two to five
of the five settings.
