# Under a long lease, an `UNKNOWN` write could land on a later one

**Found by** a tester (a model), by reading the client's patiences.

**How it showed.** A proxy had `--lease-timeout=10s`, and its link to the owner lost packets for 5 s. The write got `UNKNOWN`. Its client read the key as absent elsewhere and wrote it, as the manual advises. The link healed, and the old write won.

**Cause.** `UNKNOWN` comes after five seconds whatever the lease is, but the attempt that TCP still held was due only after nine.

**Fix.** No write is due later than 4.5 s after its birth. The other way was to delay `UNKNOWN` until the due time, which would have broken the promise of an answer within five seconds.

**Cost.** Under a lease of over 5 s, a write that waits for 4.5 s may now get `BUSY` if others use its key.

**Test.** `LateWritesUnderALongLease.OneIsOverdueByTheTimeItEndsAsUnknown`.
