# Damage in a file's first block failed keys outside the file

**Found by** a check of 0.1.0, in which a test of `tests/test_damage.py` failed in one run of three.

**How it showed.** With the first block damaged in all three copies, 31 and 39 of 50,000 lookups of keys below the file got an error.

**Cause.** A key that passed the filter by chance was looked for in the nearest block, although the file did not span it.

**Fix.** A lookup passes over a file that does not span its key. That change was made before the find; with it none of the 50,000 failed.

**Test.** `DamagedRead.ALookupNeedsNoFileThatOnlyItsFilterPasses`.
