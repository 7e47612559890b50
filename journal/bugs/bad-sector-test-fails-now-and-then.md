# A test of bad sectors failed now and then

**Found by** CI, under AddressSanitizer: `test_a_read_finds_bad_sectors[lookup]` got every value right, but no node reported damage.

**Cause.** The test damages each copy at another key, read all 4,000 keys once, and took it that one replica serves them all. But a replica
declines cold lookups that would queue, and they go to the next. In 44 runs of these steps the favoured replica declined 5% to 44% of them, and in
12 it never met its own bad sector. Those runs passed because another replica happened to be asked for its own. The failure itself, in which none
is, was not seen again.

**A wrong guess** was that the reads went elsewhere while the favoured replica was rejoining. It got 3,971 of the lookups or more in every run.

**Fix.** The test was wrong. It now repeats the reads, checking every answer, until a node reports the damage. What a replica has read stays in its memory, so
each round leaves it less to decline.
