# Users

## The problem

One password opened every key, so a ledger could not keep its services apart. [The manual](../docs/users.md) has the result.
The greeting had to name a user before the wire was frozen, as its layout can never change again.

## Where the rules are checked

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| In the client library | No node changes | A program can leave the check out | No |
| Only at owners, with the user in each call | One place | Each call grows. A `MULTI` would fail only at `EXEC`, and a pipelined `GET` may take its answer from another command without reaching an owner. | No |
| Only at owners, with connections for each user | One place, and no larger calls | A proxy's batches and connections would be divided by the number of users | No |
| **Where the user logs in:** the Redis port for its connections, the owner for native ones | Nothing is passed on | Two places, so the rules for steps and intervals are shared in `wire/permissions.cc` | **Yes** |

A proxy that checks users holds the password of all keys. That suits no proxy on a service's own machine, so `--user` lets one log in as that service instead.

At the Redis port the check looks at the command's plan, and not at its name, so a new command is bound without anyone thinking of it. The feed's commands were written at the same time, and needed no line there.
At an owner the check runs before the handler, and denies any call for which it has no rule. The price is that a named user's call is decoded twice.
A write of several steps is decoded again only if its user lacks some right within its group. The default user pays one test of a pointer at each place.

## What differs from Redis

- **Patterns are keys or prefixes.** A scan, a snapshot or a feed names an interval. Whether a general pattern matches all of an interval is hard to decide, while prefixes are intervals themselves.
- **Scans are refused, not filtered.** A filtered `RANGE` would look like a whole answer. Redis's `SCAN` and `KEYS` ignore the key rules, which would show every key here.
- **No rules for single commands.** An owner sees steps, so `-del` could not bind the C++ client. Such a rule is an error, since ignoring it would grant more than the file says.
  The exception is `-delrange`, since a range delete is a step of its own. It came after a trial in which a service's user wiped the ledger, and no log said who had. `-@dangerous` means the same. In Redis it also covers `KEYS` and `INFO`, but here `KEYS` is a bounded read, and ioredis cannot connect without `INFO`.
- **The native port does not take a plain `AUTH`.** At first its proof needed only the hash, which [was a bug](bugs/a-users-hash-logs-in.md).

## Rereading

A file that is being written may be read in part, and `+@all -@write` cut short grants more than the whole. So a change counts only once two reads, half a second apart, agree.
Each connection keeps a pointer to its user and a count of the file's changes, so a check takes no lock.
