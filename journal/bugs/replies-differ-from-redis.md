# Patterns and four smaller things differed from Redis 7

**Found by** an earlier comparison with Redis 7.

**How it showed.** `KEYS` and `SCAN` matched other keys than Redis for `-]`, backslashes and high bytes inside brackets. A nested `MULTI`
doomed the transaction, `*-1` closed the connection, `SET … NX NX` was refused, and `COMMAND INFO` had seven fields of ten.

**Cause.** Each did what seemed natural, and had not been compared.

**Fix.** All follow Redis 7.0.15 on x86-64, oddities included: a span's ends are signed and never escaped, and `**` does not match the empty key.
Of 20,000 random patterns over 211 keys, 569 gave other keys than that Redis before, and none after. `COMMAND INFO` now tells where the keys are;
its categories, tips and subcommands are empty.

**Cost.** `[a-\xff]` no longer means "from a upwards". Write `[a-\x7f\x80-\xff]`.

**Tests.** `Glob.MatchesAsRedisDoes`, and lines in `commands_test.cc` and `parser_test.cc`, which fail without the fix.
