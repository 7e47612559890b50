# A slow share's last point cannot be restored (open)

**Found by** an independent tester (a model), on the fixes to backups.

Two shares got SIGTERM 1 to 1.5 s apart, which the manual allows. The second had syncs of 400 to 500 ms. In three runs of three it exited with 1, and a restore lacked a write from between the two signals. Its message said so.

**Cause,** by reading. `Recorder::Run` looks for the signal only between points. By the time the slow share takes its last one, the other has lingered its 2 s and gone.

No fix has been tried, and there is no test. The last point could be taken as soon as the signal comes.
