# A dump or restore on a stalled pipe ignored SIGTERM

**Found by** an independent tester (a model), on backups.

**How it showed.** With a reader that had stopped, a silent writer, or a named pipe that nobody opened, the commands still ran 20 s after SIGTERM.

**Cause.** The signal only set a flag, and the threads sat in `write`, `read` or `open`.

**Fix.** They wait for a pipe with `poll`, and look at the flag every 100 ms. Making the pipe non-blocking would have changed it for every
process that shares it, so they write 4 KiB at a time, which a ready pipe always takes.

**Cost.** Two system calls for each 4 KiB of a dump to a pipe. We did not measure that.

**Test.** `test_a_stalled_pipe_does_not_keep_it_from_stopping` in `tests/test_dump_files.py`, which fails without the fix.
