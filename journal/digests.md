# Comparing replicas

## The problem

Each replica flushes and merges by itself, so no two have the same files, and checksums say only that a file is as it was written. Expiry and range deletes added rules by which a merge drops
values. A bug in one of those, or a flipped bit before a checksum is taken, would leave one copy wrong for good. Reads would then depend on which replica was asked. A join already compared two
replicas' rows; nothing else did.

## Options

Only the last was built, so the others have no numbers.

| Design | Against |
| --- | --- |
| A running digest that each write updates | It needs the old value, so every blind write would read. It also checks the log, and not what the files give back. |
| A digest of the whole range at one position, under a pin | At the scrub's pace the pin would last for hours, and keep all garbage. At a faster pace it is a burst of 1 GiB on three disks. |
| A log record that says "digest these keys here" | A new stored format, and a replica that applies its log late must stop at that record. |
| One replica asks another | Neither holds the read floor, so the position is usually gone by then. |
| **The owner asks each replica for one page at its commit point** | Different keys are compared at different positions, which does not matter. |

The owner holds the floor only while a page is compared, and for a second at most for each answer. The digest is a sum of the rows' hashes, as pages end at different keys on replicas with different garbage.
Replicas are asked in turn, so a comparison never loads two disks of a quorum at once. These reads count neither towards a merge nor towards a tree's share of the cache: a scan that passes many dead keys otherwise has its whole tree merged.

A pass takes a day, and an owner may last for seconds. So the place is a note that the replicas keep in memory, and a new owner asks for it. It is lost only if all of them restart together. The upper part of a split starts without one.

## Report, or repair

At first a difference was only reported, as the odd copy is the only evidence of a bug, and may be the only right one. That [did harm](bugs/a-copy-known-to-differ-answers.md), and the odd copy is now replaced.

## Cost

An idle cluster with 204 MiB of rows and a scrub period of 20 s compared 209 pages in 20 s. Its three memory nodes used 2.1 s of CPU in that time, together with the scrub of checksums and all else, with files in memory.
That is at most 3.5 s for each GiB and copy, or 0.4% of a core for 100 GiB a day. The disk reads of the scrub double. Waits under load were not measured with and without it.

## What the tests show

Every seed of the simulator compares its replicas, with pages from a few bytes up, and any difference fails it. 900 seeds compared 72,873 pages. No seed has shown one, nor have 6,000 beyond the promises.
With the digest taken at each replica's newest state instead of one position, 53 of 600 seeds fail.

`comparisons_test.cc` plants a changed, a missing and an extra row. Each is found on its node within a period, also while the owner keeps changing. `tests/test_differing_copies.py` plants one in a real process.
