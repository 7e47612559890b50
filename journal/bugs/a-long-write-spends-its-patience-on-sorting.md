# A long write spent its patience on sorting

**Found by** a whole run of CI. Under TSan, `test_a_large_delete_succeeds_although_its_node_stalls` got `BUSY the keys could not be read`, and did so again alone, also without its stall.

**Cause.** A write may wait for two seconds from its arrival before it reads its keys. The worker used all of that to prepare a `DEL` of 131,000 keys, most of it to sort entries of over 100 bytes by `memcmp`. That code had not changed, so I take the test to have been near this limit on other machines too. I did not time the older build.

**Fix.** The worker sorts pairs of a key's leading word and a pointer, and then makes the entries in order. Searches among them compare without a call.

| Under TSan, on two cores of a full machine | Replies, without those that a lost lease refused |
| --- | --- |
| Before | `BUSY` every time, after about 3 s |
| Sorting pointers | Six successes in 4.7 to 5.5 s, one `BUSY` and two `UNKNOWN`s |
| With leading words | Six successes in 3.9 to 5.0 s |
| And comparing without a call | Six successes in 4.3 to 4.8 s. The profile shows less time in the search, but the gain is within the noise. |

Preparing now takes about half a second there. The rest of the profile is flat, so a machine that is a quarter slower could still give this test `UNKNOWN` under TSan. The test is unchanged.
