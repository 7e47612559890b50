# One check for a promotion

## The problem

Testers (models) found seven ways in which `weir promote` exited with 0 without writes that the folder held, one in which a follower erased a secondary, and two in which both clusters took writes. Each path through the command had its own idea of success: an early return for a writable cluster, a phase that an earlier run had marked as the last, a warning for a point that was passed over. Points were compared by their times alone.

## The rule

`ChoosePromotionStep` is a pure function of the flags, the cluster's phase, one fresh reading of the whole folder, and what this run has heard from the old primary. It answers with a step or a refusal. The command loops over it, and has no other way to succeed. A randomized test drives it through 50,000 worlds with damaged files, half-done loads, recoveries, old copies and primaries that write on, and compares the keys at each success with the primary's.

The mark `promotes` in a phase went. With it a follower could finish an interrupted promotion at an old point. Its other use was to keep followers from starting the next load under the promotion, and a lock in the folder now does that. Nothing rests on that lock for safety, as the last phase is proposed by compare-and-set.

## Naming a point

| Way | Verdict |
| --- | --- |
| A new file with a random id, and a counter in each point | A backup of 0.4.1 or 0.5.0 that writes the folder keeps neither. |
| **The id is a hash of the file `cluster` with its header, and the number is the point's name** | Chosen. Every release writes that file once, and names already rise strictly within a folder, whatever the clock does. No format changes. |

A point's time is now what the clock read at it, from the header of its file of changes. So after a clock was ahead once, the lag is right again as soon as the clock is, although the numbers stay in the future.

A secondary is bound to one folder. We considered loading anew by itself from another folder of the same primary. But nothing in two folders orders their points without a clock, so it could go back in time. The price is that `weir demote --to-follow` is needed after a change of folder, and reads get `BUSY` until that is loaded.

## The old primary

The first design [made the secondary writable and then left a notice](secondary-cluster.md), because a promotion that fails after stopping the primary leaves no cluster writable. That lost the last second or two of a primary that was alive: 35 and 47 payments in a tester's two runs. Now the command first catches up and makes every refusal that it can, then asks, and then loads the last point. What can still fail after that is mended by running it again, or by a plain `weir promote` on the old primary. So a planned switch is one command.

A demoted primary goes on giving a point every two seconds, so "the folder's last point" never stands still. The check therefore reads the later files, and is content if they hold no write. The same makes a repeated promotion honest.

| Who may stop a primary | Verdict |
| --- | --- |
| Whoever can write the folder | As before. A test cluster that follows the production folder stops production when it is promoted. |
| The secondary whose id the backup was given | An id is no secret, and the backup must restart for each new secondary. |
| **Whoever has a secret that the backup was given** | Chosen. Without the flag the backup heeds nothing. |

A notice names the primary's term, which the backup publishes. That replaced a comparison of two backups' clocks.

The first version (69afdbca) had one file for both the request and the lasting notice, and took a request for live while someone held a lock on it. A tester (a model) broke it [in eight ways](bugs/the-first-switch-had-eight-holes.md) within half an hour. Now a request must repeat a challenge that the backup has just set, which takes two more turns of 100 ms before writes stop. The notice is a file of its own for each term, which only one secondary can create. The same tester then promoted two secondaries of two folders, so the demoted phase also names the folder that asked first.

A notice that was never heeded passes on to the cluster's next term, since nothing tells whether it came before or after that change. So old copies of a notice and its answer, put back before a start of the backup, demote the primary once more. Without passing it on, a notice is void if a switch was called off while the backup was down, and two clusters take writes. We chose the refusal. Both have [since been ended](bugs/a-notice-demotes-a-primary-needlessly.md).

On one crowded machine, with one writer and small clusters, the first version refused writes for 0.07 and 0.14 s in two switches, counted to the command's exit. The second did so for 0.19 and 0.20 s.

We did not build a lease through the folder, which would stop a primary that is cut off. It would make the primary's writes depend on the folder and on the backup.

Without that, `--without-primary` cannot be made safe. Take a run in which the primary's backup dies, and one in which it dies and the secondary is then promoted. The primary gets the same messages in both, so it takes writes in both or in neither.
Take also a run in which the primary's region is gone. The secondary sees the same as in the second, and must be promoted. So a primary either stops whenever its backup or the folder is away, or can be one of two.
`test_a_primary_whose_backup_is_down_stops_when_its_secondary_is_promoted` shows the choice that was made, and is expected to fail.

## What it costs

- A disaster needs `--without-primary`, and so does a switch whose backup was stopped by hand.
- One more secret to keep.
- A backup with that secret asks each range for its phase every two seconds.
- A promotion reads the whole catalog at least twice.
- Points were not signed at first, so whoever could write the folder [could give a secondary any rows](bugs/a-secondary-loads-forged-rows.md).
