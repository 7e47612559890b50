# A GET saw a DEL that its connection sent later

**Found by** an independent tester (a model), on Redis clients, once in 14,000 tries. The tester also named the cause.

**How it showed.** With a full disk, `SET k`, `GET k`, many `GET`s of a large value, `GET k` and `DEL k` were pipelined. The `SET` got `BUSY`,
and the first `GET` returned nil for a key that was present.

**Cause.** Both `GET`s of the key rode on the `SET`. When it failed, the first went to the store. `Pipeline::Advance` then paused after copying
2 MiB, before it reached the second. The `DEL` looked only at the second, found it still riding on a write, and passed both.

**Fix.** A write passes riders only while their leader has not failed. A reused ticket no longer starts out as failed.

**Failed attempt.** The first test passed without the fix: a new connection expects large values, and had not begun all the commands.

**Cost.** A write may wait a round trip more after a refused `SET`.

**Test.** `Pipeline.AWriteWaitsForTheGetsBehindASetThatHasFailed` gets the nil every time without the fix.
