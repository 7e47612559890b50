# Pipelined RANGEs read back in time

**Found by** two independent testers (models): on Redis clients, and on the recorded history.

**How it showed.** One client wrote two keys atomically. Another pipelined `RANGE … LIMIT 1` and `RANGE … LIMIT 1 REV` over them. In up to a
fifth of the pairs the second reply was older than the first. No fault was needed.

**Cause.** A scan with a limit was [sent ahead](../pipelined-ordering.md) of earlier scans, and run again only if both had reached the same keys.
The promise orders them by their bounds.

**Fix.** The shortcut is gone: a scan waits for every earlier command that overlaps its bounds.

**Cost.** Pipelined scans with overlapping bounds take a round trip each. `RANGE key "" LIMIT 10`, 64 at a time on one connection from Python,
fell from 15,700–17,200 to 3,200–3,700 a second (three runs each, on a busy machine). Scans with separate bounds or connections still go together.

**Test.** `Pipeline.ScansOfOneIntervalKeepTheirOrderWhateverTheirLimit`, which replaces the shortcut's test. The tester's script then saw
0 of 8,843 pairs reversed.
