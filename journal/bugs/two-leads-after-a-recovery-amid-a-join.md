# Two leads after a recovery amid a join

**Found by** an independent tester (a model), on the disaster procedures. Each showed once in 90 rounds that lost two nodes just after a seal. Neither lost data.

**A split closed its upper part.** `weir recover` had been killed, and had left its note in etcd. The nodes returned, and all was healthy. A later split at the joined key made a range that stayed closed.
The guess is that the note lay within a served range, where nothing heeds or reports it until a range starts there. Ten targeted runs did not repeat it. By the code, running `weir recover --accept-loss` to its end removes such a note.

**`weir recover` exited with 1**, saying that the range had changed since the plan. All keys were served a second later. The guess is that it repeats an expired order while the range only needs an owner.

The simulator covers neither: it has its own loop for a recovery's orders, and its epochs do not follow the clock.

**Since mended**, with [recovery by founding](../recovery-by-founding.md). A note that was put inside a served range by hand did close a later split, and the planner now deletes it.
The command no longer repeats an expired order. It waits if the new range needs only an owner, and otherwise plans anew. It says "Reopened" only once the range is served in the new epoch.
