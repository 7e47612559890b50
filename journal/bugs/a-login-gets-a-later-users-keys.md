# A removed user's connection got a later user's keys

**Found by** an independent tester (a model), on the Redis port.

**How it showed.** A user was removed, and later added with another password and other keys, as one would after a leak. The old connection used the new keys.

**Cause.** A login found its user again by the name alone. It was also made some time after the password had been checked, so a change in between went unnoticed.

**Fix.** A login is made in one step from the password that was proved, and remembers it. It has a user's rights if that user has this password, or is of the same generation. A generation ends when the user is removed or switched off, or when one edit changes both its keys and all its passwords.

Two simpler rules were rejected. With generations alone, a file that was emptied by mistake and put back would leave every connection without keys. With the password alone, each planned change of it would cut off proxies and C++ clients.

**Cost.** A connection that is shut out stays open and gets `NOPERM`. So a proxy with `--user` must be restarted after such an edit.

**Test.** `ChangedFiles.ALoginGetsNothingOfALaterUserWithItsName`.
