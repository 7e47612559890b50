# Splits multiply the stored size

An independent tester (a model), on what the journal admits, split 200 times beside three values of 1 MB. The status said that 386 MiB were stored.

Each part of a split claims whole blocks of a shared file. [An earlier fix](a-shared-block-fills-the-disk.md) capped only the sum that the disk's budget uses.

A file already knows the sum of the claims on it, to share out what nobody claims. What is claimed too much is now shared out in the same way, and taken off.
The sum is then right, though the one part that really has a large value shows only its share of it. It costs nothing.

The last line of `test_a_block_that_many_ranges_share_takes_its_room_only_once` shows it.
Its bound, 4 MiB, failed once under TSan. I guessed that one part rewrites the values, and raised it to 7 MiB. [That was wrong](stalls-fail-tests-of-storage-and-limits.md#the-stored-size), and the bound is back. A file can still count twice.
