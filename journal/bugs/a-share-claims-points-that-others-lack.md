# A share of a backup claimed points that could not be restored

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two shares were stopped a second apart. Both exited with 0, but a restore to the second's last point lacked a write. And a stray backup of all keys, once stopped, voided all later points of the real one, whose lag stayed at 2 s.

**Cause.** A restore needs a point in every interval, while a process judged by its own files alone.

**Fix.** At each point a process reads the other shares' progress and base records. Its lag, its summary and its exit code go by the last point that all have, and it warns of the share that is behind. A stopping share follows the points for two more seconds while others run, so shares that are stopped together all succeed. A restore's refusal says if the keys asked for have later points.

**Not taken.** Reading the whole catalog at each point, which lists 28,800 files for each share and day.

**Cost.** A shared backup stops two seconds later. A share that is stopped after the others exits with 1.

**Test.** `AShareReachesOnlyAsFarAsTheOthers` in `folder_test.cc`. The process tests that stop shares in turn had expected 0 of the last, and now demand its complaint.
