# A long `MGET` needed rights to keys that it did not name

**Found by** an independent tester (a model), on clients.

**How it showed.** A user with two prefixes read 4,097 of its keys through a proxy with `--user`, and got `NOPERM` for a key between the prefixes.

**Cause.** Past 4,096 keys the client spares itself the sorting, and holds every range from the least key to the greatest. Owners check each hold against the user's rights.

**Fix.** After a denial it sorts the keys, and holds only their ranges.

**Not taken.** Always sorting. That would lengthen the turn of every large command, and long turns [fence a node](large-commands-fence-their-node.md).

**Cost.** Such a read takes one more round trip, and the sorting.

**Test.** `test_a_long_mget_needs_no_right_to_the_keys_between` in `tests/test_users.py`.
