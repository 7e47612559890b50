# Under TLS, an old write passed the fence

**Found by** an independent tester (a model), on the clients.

**How it showed.** redis-py sent a pipeline with a value of 15 KB to a frozen node, over a link with 10 ms of round trip. It timed out, and wrote the key through another node. When the first node was back, the
abandoned write replaced the acknowledged one. Without TLS it did not.

The tester also saw the opposite fault. After a freeze with 1,500 writes in the socket, a TLS connection had its next 332 to 546 writes refused, however long it paused.

**Cause.** [The fence](old-input-passes-for-new.md) takes a pause in the input for the end of old input, and measured the input as decrypted bytes plus those in the socket. A record that is still arriving is in neither
place, so a slow start of TCP passed for a pause. And bytes shrink as they are decrypted. So the sum could stand still while packets came, and its peak, which was kept as the end of old input, lay beyond all that had been sent.

**Fix.** An unfinished record counts as unread. And a round is silent only if the kernel has counted no bytes in it. The peak is not kept.

**A trap.** OpenSSL reports nothing as pending when exactly a record's header has come, so its reading state is asked too.

**Cost.** None beyond the fence's own.

**Tests.** `test_a_tls_record_that_is_still_arriving_is_no_pause`, `Fence.InputThatIsShorterOnceDecryptedIsNoPause` and `Fence.NorDoesItsEndLieBeyondWhatWasSent`. Each failed without the fix.
