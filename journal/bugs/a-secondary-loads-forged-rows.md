# A secondary loaded forged rows

**Found by** reading.

**How it showed.** A backup without the switch secret added points to the folder, and the follower loaded them. Any program could have written such files.

**Cause.** Files had only checksums, which anyone can compute.

**Fix.** A folder that has the secret signs each record that it writes, and takes a file that is not so signed for damaged. All that already deals with damage then applies: a follower waits, a promotion refuses, and a backup starts a new base. The requests, answers and notices had a signature of their own, which has gone.

| Other option | Why not |
| --- | --- |
| Sign each point's record, with the files' checksums | XXH3 is no defence against a forger. |
| One signature at the end of each file, or in a file beside it | A load reads blocks again after the check, and they could be swapped in between. A second file also cannot be replaced together with the first. |
| Check only on the secondary's side | The backup would carry on from a forged cursor or base, and sign changes with a hole in them. |

**Cost.** One HMAC of each compressed block when it is written, checked and loaded, which was not timed. The follower needs the secret too. Releases before 0.6 cannot read signed files.

**What is left.** Whoever can write the folder can still remove its last points, and `--without-primary` then ends at an earlier one. `--at-least` guards against that. A plain `weir restore` checks no signature.

**Tests.** `test_a_secondary_loads_only_signed_files`, and `SignedFile` in `format_test.cc`.
