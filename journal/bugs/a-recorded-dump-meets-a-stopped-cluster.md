# A recorded test failed a dump that began while the cluster was down

**Found by** the test suite, once, on a busy machine. The fault was the test's.

**How it showed.** `test_backups` stops and starts the whole cluster while dumps run. One dump began in between, and exited with "the cluster is not running".

**Cause.** The test has always excused a dump that cannot begin because etcd is down, and knew that case by the word "etcd". Since 0.1.1 a command with `--dir` has another message for the moment in which no process at all runs.

**Fix.** That message is excused too, and likewise only for a dump that has written nothing. A reviewer (a model) pointed out that a false claim would then pass,
so the test also checks that etcd's process was down or was replaced meanwhile.
