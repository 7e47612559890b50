# Reads stopped after a second restart on full devices

**Found by** an independent tester (a model), on storage.

**How it showed.** Under `--ack disk` another program filled all three nodes' devices. After two clean restarts every `GET` got `BUSY`, until there was room. Nothing was lost.

**Cause.** A fence is answered only once its promise is in the journal. Each start began a new journal file, so the first used up the spare, and the second found no room for one,
although the last file was nearly empty.

**Fix.** A start that finds no room for a new file goes on in the last one, if nothing is missing at the journal's end. It first overwrites the rest of that file with zeros, since a
frame of a torn commit could otherwise come to follow the new ones. Earlier releases can read the result.

**Not tried.** Using `node-reserve` for a small file: it would do for a few restarts only, and the other program may take the room. Answering a fence before it is durable would risk data.

**What is left.** A journal whose files are all written to their ends, on a device that another program has filled, still takes no fence, so a range with two such copies gets no new owner until there is room.
`tests/test_open_folders.py` shows that.

**Cost.** Such a start writes up to one journal file of zeros.

**Tests.** `Journal.CommitsAfterEachStartOnAFullDisk` and `test_reads_go_on_after_restarts_on_full_devices` fail without the fix, and
`Journal.ATornCommitStaysGoneWhenItsFileIsWrittenAgain` without the zeros.
