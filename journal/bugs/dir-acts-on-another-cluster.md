# `--dir` acted on another cluster

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With local cluster A stopped and B on the same ports, commands with `--dir A` drained B's nodes, added nodes to B, and
replaced A's dump with B's data.

**Cause.** They took only addresses from the folder.

**Fix.** `cluster.json` keeps the id that the folder's own etcd gave, and commands refuse an etcd that holds another. A file from 0.1.0 has no id
until the next `up`; until then commands work only while the folder's own etcd runs.

**Cost.** None measured.

**Test.** `test_a_folder_does_not_stand_for_another_cluster_on_its_ports`, which fails without the fix, for both kinds of file.
