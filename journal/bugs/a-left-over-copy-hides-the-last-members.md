# A left-over copy hid who had the keys last

**Found by** a tester (a model), from an earlier tester's lead.

**How it showed.** A node was away while its range was joined and split off again at the same key. All three members of the new range were then declared lost, and the old node returned.
`weir node lost` said "No range needs" the last of them, which invites wiping the only disk with the acknowledged writes. The status blamed the old range's members.
`weir recover --accept-loss` went back past the join without `--no-unlisted-nodes`, named the wrong nodes, and did not check that the lost ones had stopped.

**Cause.** A range with no copy left yields its keys to any range that has one. It then dropped out of the cluster's view, and its members with it.

**Fix.** The range that takes the keys keeps those members, as nodes that may hold a newer copy. All three commands already read that list. The status now names such a node also once it is declared lost.

**Test.** `ReopeningTest.ALeftOverCopyDoesNotHideWhoHadTheKeysLast`. The tester's script holds too.
