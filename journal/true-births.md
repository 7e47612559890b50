# True births, and owners that remember exactly

**A Redis write is born no later than it was sent, and nothing moves its birth.** Only `CLIENT BULK ON` gives that up. A load on keys of its own arrives whole because owners know who used each key, and pass that on when a range moves.

## The problem

[Long work was born anew](long-work-born-anew.md) while its client seemed to hear replies. Testers (models) [landed given-up writes](bugs/replies-renew-a-given-up-write.md) through that guess in four ways, one of which its last fix had opened. No tester had found a hole for a write with a true birth.

To a port, `redis-cli --pipe` looks like a shared connection that is 4 MiB behind and has a time-out for each command. So no guess can serve both, and the load must succeed with writes that are seconds overdue.

## Dating input

`io::InputDates` gives each read the last time at which its socket was known to be empty: a read that came short, or a poll that did not report it.

- **Crowds.** A poll counts once all that it reported has been served. A crowd of over 128 ready sockets may never be done, so a poll also counts once one of its sockets is reported again, as epoll goes round. Without that, a quiet connection beside a lasting crowd would be as old as the crowd.
- **A full window.** What the client has queued arrives after the socket was empty. So the date stands until the client has caught up, or for 16 MiB. Release 0.5.0 covered those bytes after a gap in the replies, and this covers them always.
- **Catching up.** In 3324f01e a client was behind while its reads filled half of the kernel's window, and for 10 ms more. That [failed both ways](bugs/a-backlog-that-trickles-seems-new.md). Now 16 KiB raise the doubt, and input that ends with whole commands settles it. That is evidence and no proof: a queue that is cut exactly after a command, and whose next piece comes only once all is answered, passes for ended.
- **No bound at all** would also cover a library's own queue. But a load would then be as old as its start, and one fail-over would refuse all the rest of it.

`input_dates_test.cc` runs the rule against a model of TCP with 200 seeds. In its first form, without the test for a full window 156 of them date a byte too late, without the one for full packets 93, and without the 16 MiB all.
My first model let the client send faster than window and round trip allow, and 14 seeds failed by up to 7.5 ms. That is a link too slow for its client, which the port cannot see, and it stays an exception.

## Loads

A load's writes are now up to 16 MiB, the socket's buffer and the 4 MiB read ahead old: about half a million small commands.

| Option | Result |
| --- | --- |
| Slots alone, as before | By arithmetic, 10,000 other keys a second refuse 14% of the writes that are a second overdue. Each move refuses all. Not run. |
| Read no faster than is logged | Not built. The bytes then wait in the client's socket, where they are just as old. It helps only if those are left out of the promise, which 0.5.0 made for them. |
| A memory by intervals | Built for scans only: 16 hulls stand for all but the last 64. For keys it was not built, as it cannot serve a load of new ids among old ones. |
| **Exact memory by hash, in volumes that a new owner copies** | Built |

What I had not foreseen is that a load makes its own ranges move. So a new owner sends an overdue write back with `kRetry`, and asks the last owner. That took three more steps: [the chain of owners](bugs/a-second-move-forgets-the-uses.md), other lanes when the route was stale, and the parts of transactions.
A tester's plain load into a new cluster lost writes in 4 runs of 9 at first, in 2 of 15 with the chain, and in 0 of 10 with all three. So few runs do not show that it is gone.
Spin showed that a write which was below the floor on arrival must stay refused, whatever is learnt later.

## What it costs

Both sides were built by clang with `-O1`, and ran on five cores of a crowded machine, once each. So the rates are rough. Each load has 500,000 `SET`s, beside lookups and scans of other keys unless it is alone.

| Load, in thousand keys a second | Before | First form | Refused |
| --- | --- | --- | --- |
| One `redis-cli --pipe`, alone | 372 | 286 | 0 and 0 |
| One | 345 | 126 | 0 and 0 |
| One, whose range is moved every 1.5 s | 346 | 131 | 0 and 0 |
| Four | 423 | 136 | 0 and 0 |
| Two, with interleaved keys | 417 | 106 | 0 and 0 |
| Two of redis-py, 100,000 at a time | 132 | 149 | 0 and 0 |

A write then searched the memory at each of its checks, and now does so once. The machine was busier for the next table, whose loads have 300,000 keys.

| Load | Before | Now | Refused |
| --- | --- | --- | --- |
| One | 133 | 195 | 0 and 0 |
| Two, with interleaved keys | 164 | 114 | 0 and 0 |
| Two of `MSET`s across groups, with moves | 64 | 57 | 14,658 and 24 commands of 30,000 |

- A lane keeps up to a sixteenth of its memory budget in uses.
- Twelve loads of small commands on one or two lanes outrun that, and a fifth of their writes got `BUSY`. Hulls for each sender's forgotten keys might mend it.
- A load loses what it has queued when an owner dies.
