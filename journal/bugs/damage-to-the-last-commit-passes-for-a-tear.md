# Damage to the last commit passed for a tear

**Found by** the author of the journal's repair, before 0.1.0, and left open.

**How it showed.** Two wrong bits in the last commit before a crash dropped acknowledged writes, and the replica counted as whole.

**Cause.** Only something written later could say that a frame had been durable, and nothing follows the last commit.

**Fix.** A frame now shows by itself whether all of it was written: each 512 bytes end in a tail made from its checksum and its place.
A frame with all its tails and a wrong checksum is damaged, and so a gap.

**Rejected.** A marker after each commit doubles a lone client's writes, and comes after the acknowledgment. Checksums for each piece
show which is wrong, but not why. Tails from the place alone would match those of an earlier torn write there.

**What is left.** Damage that destroys a tail, or the checksum, and gives no read error leaves what a lost write leaves. Then
[the proof for old disks](two-disks-that-go-back-lose-writes.md) applies. Frames that 0.1.0 wrote have no tails.

**Cost.** Version 3 of the frames, 1.6% more bytes, and one more move of each frame in memory. Its speed was not measured.

**Tests.** `WrongBitsInTheLastCommitAreNoTear` and `AFrameIsTornOnlyIfItLacksAPiece` in `src/memory/journal/journal_test.cc`.
