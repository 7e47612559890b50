# A DEL of very many keys holds up other writes (open)

**Found by** an earlier tester (a model).

**How it shows.** Beside one `DEL` of 130,000 keys, which is within the limits, another client's `SET` in the same group waited 468 to 565 ms. A `SET` in another
group of the range waited 111 to 197 ms. These are three runs on a busy machine. No answer was wrong.

**Cause.** `DEL` counts the keys that were present, so the owner looks each one up, and the group's later writes wait for that. By the code, the rest is
work that is done in one turn of a loop: sorting and deciding the steps, and applying their one record. That part was not profiled.

**Not tried.** Letting writes to other keys of the group pass would remove only the first wait, and would loosen the order that the C++ client promises for a
group. Reaching 50 ms also needs a record to be decided and applied in slices, which is speed work on the path that keeps writes atomic. A lower limit on keys would break
commands that work today.

**Test.** `tests/test_open_clients.py`, expected to fail.
