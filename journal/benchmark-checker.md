# The benchmark's checker

The benchmark must judge every answer exactly, at millions of operations a second, on 120 million
keys, while writes to one key overlap and some are refused or end unknown.

## Options

Only the last was built; the others fail on paper.

| Option | Why not |
| --- | --- |
| Record everything and check afterwards | Ten minutes at the peak is 2.7 billion operations. |
| Two counters a key: last acknowledged and last issued | A refused write between them would pass, and a hot key overflows a small counter. |
| One operation on a key at a time | The load would slow with the store, and the races most worth checking would never happen. |
| Four bytes a key at rest, and a history while anything is in flight | Chosen. |

A version is the thread's count of SETs, not the key's, so a refused write's number is never used
again and a key needs no counter. A read pins the newest write known to have taken effect, and may
return that or any later one that is not refused. With 120 million keys the process peaked at
541 MiB.

## Rules that were not in the first sketch

- **A read can end before the refusal of the write it saw.** The write is marked as seen, and the
  refusal is then the wrong answer.
- **A read raises the floor.** An unknown write may appear or not, but once seen it may not vanish.
- **A broken RESP connection is weaker than `UNKNOWN`.** Its write may land after a later one sent on
  the next connection. Those versions alone are allowed at any later time.
- **A slot is reused only when its key's delete is acknowledged and no read is left.** A deleted key
  then needs no state: it must be absent for good.

## How it was tested

- Against a model that forgets nothing, on 300 random interleavings of 1000 steps.
- Against a right store that delays, reorders, refuses and loses track of writes, in every shape: no
  false alarm. Against the same store with each of 15 flaws: each is caught and named.
- Against Redis 7.0. `FLUSHALL` in mid-run gave 6,007 wrong answers; killing the connection gave
  12 unknown writes and deletes and no wrong answer.
- By breaking it. Tests that failed for each change:

| Change | Failures |
| --- | --- |
| An acknowledgment does not raise the floor | 8 |
| Unknown writes are forgotten when the key comes to rest | 5 |
| A read does not raise the floor | 2 |
| Refused writes may be read | 2 |
| A broken connection's write may not land late | 2 |
| A pending write is not marked as seen | 1 |
| Waits are timed from issue, not from when due | 1 |

One mistake showed only as a flaky test: a foreign row at the front of a scan was reported as five
missing keys, which crowded the real cause out of the examples. Rows are now matched first, and
values judged only if all are in place.

## What it cannot see

One thread reads only its own keys, so it does not check what one client sees of another's writes,
nor that a scan's rows come from one instant. An answer waits up to a tick before it is read, and a
write counts as unacknowledged until then.
