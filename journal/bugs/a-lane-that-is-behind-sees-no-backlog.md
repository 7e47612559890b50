# A lane that was behind saw no backlog, and refused nothing

**Found by** a developer (a model), with `benchmarks/starved.py --hogs 3 --round-trip-ms 0 0 --stalled-share 0 --rate 120000`.

**How it showed.** A proxy's lane with 64 deep connections was offered twice its peak. After six seconds its replies were 3.6 s late, and it had refused nothing for overload.

**Cause.** A port timed only the input that it had read. A lane that lacks CPU read one or two sockets in a turn, so each only every 200 ms or more, and served what it had read before it came back. The backlog stayed in the sockets.
The last 128 commands of each read counted as a modest client's, and a client that was not read for 100 ms counted as having stopped. Either began the half second of proof anew.

**Fix.** A lane that is behind queues long input before it serves any, so it gets round its sockets sooner. Where commands have waited for over 50 ms, it asks the kernel whether more is there. Waits of over a second count as level, so noise does not pass for draining.

My first fix was only the first of those, and changed nothing in two runs of three. It also queued large commands, whose connections a full lane then closed where it should have refused them, as `tests/test_limits.py` showed. Those are parsed as they come. [The rule's entry](../one-rule-for-the-port.md#a-lane-that-lacks-cpu) has what the refusals then cost.

A chain of commands on one key could also fall behind inside the window, where nothing timed it. One that has waited there for a second is now refused, if its client keeps sending. On separate machines [some connections had fallen 20 s behind](../where-the-time-goes.md#the-release), which fits either cause, but was not traced.

**Tests.** `OverloadTest.ALaneThatIsBehindFindsABacklogInASocketThatItDoesNotGetTo` and `AChainThatFitsInTheWindowDoesNotFallBehindWithoutEnd`. The order of reading has no test.
