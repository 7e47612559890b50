# A write on a closed connection can land after its client's later write

**Found by** the benchmark's checker, which has to excuse such writes.

**How it shows.** A Redis client sends `SET state open`, hears nothing, closes, and sends `SET state paid` on a new connection, which is acknowledged.
The network then delivers the first write, and it wins. A client that resends by itself can likewise have one write applied twice.

**No whole fix is possible over RESP.** Compare two runs, in both of which connection A is open and `paid` is acknowledged on connection B.

1. The client sent `open` on A before all that, and closed A. A proxy on the way holds the bytes, with the close behind them.
2. Another program owns A. It sends `open` after `paid` was acknowledged, and waits for its reply.

Let the proxy release the bytes of run 1 at the instant of run 2, and hold the close until the node has answered. The nodes then see the same bytes
from the same address at the same times, so they act alike. In run 2 the cluster is healthy and the write must be applied, after `paid`. So it is in run 1.
In the same way, a resent command has the bytes of one that is meant twice, and RESP gives a command no identity.

**Ways out that were considered,** on paper only.

- Dropping writes once their connection has closed: the close comes too late, and programs that send and then close would lose writes.
- Probing the connection before committing: the proxy answers the probe. Without a proxy it would cost each write a round trip to the client.
- Judging a write's age by TCP's timestamps: resent segments and proxies carry fresh ones.
- Linking connections by address or `CLIENT SETNAME`: pools share both among connections that are all alive, and stock clients set no name.

The history is still linearizable, since a write without a reply may take effect at any later time. Where the delay is the node's own, because it was frozen
or cut off, [fencing](../../docs/time-outs.md) stops the write. Otherwise only the client can, with `IFEQ`. The C++ client numbers its writes, and so
keeps their order across its connections.

**Test.** `tests/test_resends.py` plays run 1 for a [guarded user](../guarded-users.md), whose late write is refused.

## Review

An independent reviewer (a model) tried to refute this, on paper. One step is too strong: in run 2 the node need not apply the write, as it could answer `BUSY`. That allows a fix for clients that send one command at a time.

1. A port remembers when it last replied on each connection. Such a client sent its next write after that.
2. The owner refuses the write if another connection has written its key since then, or if it cannot tell.
3. A write that is its connection's first command is always refused, as nothing bounds its age.

`paid` was sent after `open`, and so after A's last reply. So `open` is refused in both runs. But a healthy cluster would then refuse many writes to shared keys and on idle pooled connections, and no stock client repeats after `BUSY`.

For pipelines the claim stands. A proxy can hold `PING` and `SET`, and release the second after the reply to the first, just as a live client would send it. Only a token that the client echoes would tell them apart, and `IFEQ` serves as that.
It also stands for a resent write whose first attempt was applied.
