# True births, and owners that remember exactly

**A Redis write is born no later than it was sent, and nothing moves its birth.** Only `CLIENT BULK ON` gives that up. A load on keys of its own arrives whole because owners know who used each key, and pass that on when a range moves.

## The problem

[Long work was born anew](long-work-born-anew.md) while its client seemed to hear replies. Testers (models) [landed given-up writes](bugs/replies-renew-a-given-up-write.md) through that guess in four ways, one of which its last fix had opened. No tester had found a hole for a write with a true birth.

To a port, `redis-cli --pipe` looks like a shared connection that is 4 MiB behind and has a time-out for each command. So no guess can serve both, and the load must succeed with writes that are seconds overdue.

## Dating input

`io::InputDates` gives each read the last time at which its socket was known to be empty: a read that came short, or a poll that did not report it.

- **Crowds.** A poll counts once all that it reported has been served. A crowd of over 128 ready sockets may never be done, so a poll also counts once one of its sockets is reported again, as epoll goes round. Without that, a quiet connection beside a lasting crowd would be as old as the crowd.
- **A full window.** What the client has queued arrives after the socket was empty. So the date stands until the client has caught up, or for 16 MiB. Release 0.5.0 covered those bytes after a gap in the replies, and this covers them always.
- **What is full** is asked of the kernel. A fixed size would take any steady client of some MB/s for one that is behind for good.
- **No bound at all** would also cover a library's own queue. But a load would then be as old as its start, and one fail-over would refuse all the rest of it.

`input_dates_test.cc` runs the rule against a model of TCP with 200 seeds. Without the test for a full window 156 of them date a byte too late, without the one for full packets 93, and without the 16 MiB all.
My first model let the client send faster than window and round trip allow, and 14 seeds failed by up to 7.5 ms. That is a link too slow for its client, which the port cannot see, and it stays an exception.
