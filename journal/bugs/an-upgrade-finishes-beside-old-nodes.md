# An upgrade finishes beside old nodes

An independent tester (a model), on upgrades, saw `weir upgrade finish` exit with 0 while nodes still ran 0.1.3.

The command asked only whether a node lacked the new level, and that upgrade has none. It now refuses while any member that is not lost last started with an older program than another. It costs nothing.

`LevelsTest.AnUpgradeWithoutANewLevelIsNotFinishedBesideAnOldProgram` shows it.
