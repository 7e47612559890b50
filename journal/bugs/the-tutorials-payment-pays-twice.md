# The tutorial's payment paid twice

**Found by** a tester (a model), who used only the manual.

**How it showed.** `redis-cli < payment.txt` lost its connection amid the file, connected again, and sent the driver's `ADDBY` alone. The resend then paid the whole fare. A file with a byte order mark did the like without any fault, as its `MULTI` was unknown.
The page also took every nil for "already paid", although a rider who cannot afford the fare gets the same.

**Cause.** The page taught the one way of sending that the page on transactions rules out.

**Fix.** It uses `redis-cli --pipe`, which never connects again, and `WHY`. The port ignores a byte order mark before a command's name.
A guarded user would also stop a mistyped `MULTI`, but a local cluster needs TLS for users, which would have tripled the length of every command on the page. The page ends by pointing there.
No server can tell plain `redis-cli`'s lone `ADDBY` from one that is meant, so the page on clients warns of that.

**Tests.** `test_the_payment_moves_the_fare_once_or_says_why_not` takes its command from the page, and cuts its connection. `Commands.AByteOrderMarkDoesNotHideAMulti`.
