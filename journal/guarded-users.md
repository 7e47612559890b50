# Guarded users

## The problem

Stock Redis clients send commands again by themselves, and that has cost money in five ways: [a delayed write](bugs/an-abandoned-write-lands-late.md), [half a transaction](bugs/ioredis-resends-half-a-posting.md), a `WATCH` that ends with its connection,
[a repeated `transaction()`](bugs/redis-py-repeats-a-committed-transaction.md), and [a resent `EXEC`](bugs/a-resent-exec-loses-its-watch.md). Redis 7.0.15 shows all five. A resend has the bytes of a command that is meant twice, so a server can only refuse both.
A second model checked that argument, and confirmed it for commands that have neither an identity nor a condition that they make false.

The safe way existed, in `EXEC NX` and `IFEQ`. But nothing made a program use it, and the harm shows only in a failure. Trying Weir as a user would, a model also found that both Node clients take `exec("NX", key)` and drop the condition.
The program looked guarded, and credited twice.

## Options

| Option | Verdict |
| --- | --- |
| A command that gives each write a token | No stock client would send it, and `EXEC NX` already is one. |
| Refuse unguarded writes for everyone | A plain `SET` is right for most data, and every Redis tool needs it. |
| A rule under which each write needs any condition | This was the first design, and it is wrong. See below. |
| **A rule under which each write needs a condition that it uses up** | **Chosen.** [The manual](../docs/users.md#guarded-users) has it. |

Each of these has a condition, and still does harm when it comes twice or late:

| Write | Why |
| --- | --- |
| `SET … XX`, `SET … IFNE`, `EXPIRE … GT` | A later write's value meets the condition too. So a guard must name one state. |
| `INCRBY` with `EXEC NX r`, where nothing writes `r` | The condition still holds. So the transaction must change the guard's key. |
| `SET r 1` and `INCRBY`, with `EXEC IFEQ r 1` | The same, so the new value must differ. |
| `SET r 1 NX` and `INCRBY` in one `MULTI` | The first command's condition does not stop the second. |
| `SET a 1 NX` among other commands, with a good `EXEC NX r` | The whole is safe. But ioredis may send its tail again without `MULTI`, and that `SET` then passes alone. So no command that is guarded by itself may stand beside others. |

To demand a change in every case would forbid the usual renewal of a lock, `SET lock me IFEQ me PX 30000`. A write that touches only its guard's key does the same thing again if it finds the same state, so it is allowed.

The rule looks only at the steps, and never at stored values. So a program that passes once passes always, with one exception: a compare-and-set that happens to write the old value beside other keys is refused.
That is right, since its resend would pass.

## Where it is checked

One function, `wire::WhyUnguarded`, takes a transaction's steps. The Redis port and the owner both call it, as for [the other rules](users.md#where-the-rules-are-checked). So it binds the C++ client, and a proxy with `--user`, which knows no rules.
The C++ client numbers its writes and would be safe from its own retries, but a program's repeat after `kUnknown` is not. An owner also cannot tell it from such a proxy.

## What stock clients do

A relay closed the connection in place of the reply to an `INCRBY`. The table gives the counter's value afterwards.

| Client | Default | With the safe setting |
| --- | --- | --- |
| go-redis 9.7.3 | 2, and no error | 1 |
| go-redis 5.2.9 | 1, or 2 with `MaxRetries: 3` | |
| Jedis 4.4.8 | 1 | |
| ioredis 6.2 | 2, and no error | 1 |
| node-redis 6.4 | 1 | |
| redis-py 4.3.4 | 1 | |
| redis-py 7.4.0 | 2, and no error. A `MULTI` pipeline also gave 2. | 1 |

go-redis 9 and Jedis are not in Debian 12, so they were built from their sources for this one trial, the former without its `Ring`. Lettuce needs libraries that were not at hand, and was only read.
With go-redis's and redis-py's resends on, a guarded posting counted once, and was reported as already made.

We had taken node-redis's `exec("NX", key)` to drop only the condition. It takes the word for a flag that means "no transaction", so it drops `MULTI` and `EXEC` too.

## What it costs

A guarded user has no `WATCH`, so the examples now read a balance and give it to `EXEC IFEQ`. A guard fails to protect once its key returns to the state that it names, so receipts must outlast all retries.
The owner decodes all steps of a guarded user's write once more, where it otherwise decodes only the first. Other users pay for one test of a flag. Neither was timed.

**Tests.** `Guarded` in `src/proxy/resp/commands/permissions_test.cc`, `tests/test_resends.py` for the five cases at a port and at an owner, and `tests/test_examples.py`.
