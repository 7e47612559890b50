# Pipelined commands outlived their rights

**Found by** an independent tester (a model), on the Redis port.

**How it showed.** A user sent `FEED READ … BLOCK 0` on its own keys, with an `MGET` and a `SET` behind it. It then lost the right to their key. Eight seconds later it let the read end, and both were carried out.

**Cause.** Rights were checked only when a command was parsed, and the user chose how long it then waited.

**Fix.** Each plan keeps its login, and the pipeline checks it again at the one place where it goes to the store.

**Cost.** A named user's command is checked twice. Not measured.

**Test.** `Revocation.BindsCommandsThatWaitInAPipeline`.
