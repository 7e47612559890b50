# When a Redis write is born

This is the port's half of [the rule for late writes](late-writes.md): a write is due 90 ms after its birth, and its owner logs it only if no other connection has used its keys since it was due.

The time of a birth has since been [reworked](true-births.md). What this entry says of lease periods still holds.

## The problem

[The earlier fence](fencing-sessions.md) let a port extend its writes' deadlines for as long as it held its lease. So safety rested on the port knowing that it was cut off, and independent testers (models) found four ways in which it did not.

| The port | Late writes |
| --- | --- |
| Misses only the owner, and keeps trying | In every run |
| Takes two of four equal members for a quorum | 7 runs of 7 |
| Misses a range, one of whose copies then moves within its reach | 6 of 6 |
| Misses a range that moves to nodes that it has never heard of | 3 of 4 |

The same fence refused too much. One pause refused the first write of every connection, and left a `DELRANGE` half done in 5 commands of 5.

## What a birth is

A birth is a time and a lease period. The write is due one lease after that time, or at the period's expiry if that is sooner.

| Option for the time | |
| --- | --- |
| When the port reads the bytes | The first design. A stall of 80 ms is no silence, so a write could be due 170 ms after it was sent. A tester found that by reading. |
| The kernel's stamp | It dates only the last bytes of a read. |
| The earlier of that stamp and the start of the loop's previous turn | Built. An idle loop turns every 22 ms, so a write may be due that much early. |
| The connection's last reply | A healthy pool would get `BUSY` for a `GET` on one connection and a `SET` on another. |

A command is dated by its last byte, as no client gives up before it has sent that. Its lease period is that of its first byte.

**Old input** needs no time of its own. It keeps the last lease period in which its connection was known to be current, so it was due when that ran out, however many silences have followed. A port remembers its last 256 expiries.
It refuses by itself only if it cannot tell: its clock may have stood still since, the period is forgotten, the thread that accepts connections was stalled, or it has had no lease for 90 ms.
My first version waited only 10 ms for the lease to return, which two new tests showed to be too short on a loaded machine.

**A connection that is not read** leaves bytes in its client's socket, where no stamp sees them. I first dated only what had arrived during the pause, and a tester landed a write from behind the shut window in 6 runs of 6.
Dating all later input by the pause would never end for a client that keeps sending. So a pause without [progress](long-work-born-anew.md) now starts the same search for the end of old input as a silence does.

**Pools.** The reply to any first input after a silence waits for the end of that search, so the write after a `PING` is new. That costs each connection's first read about 10 ms. The search now keeps reading.
It had taken its own unread input for a backlog, so one lapse refused a busy connection's writes for nine seconds. In the trial of that change, refusals fell from 64–87% of a run to 6–7%.
Taking a quiet loopback connection for current would have helped pools more. It was left out, as it fails a client behind a local relay when the whole machine is paused.

## What I meant to delete, and kept

Once a port has read a write, no replica set matters to it. So the plan was to delete the list of unreached nodes that each write carries, and the sets of freed copies. Both still guard bytes that the network holds:

1. A port loses most copies of a range, and is fenced. Its client still reaches it, and so is found current again.
2. The partition grows, and holds the client's next write. The client gives up, and writes on the other side.
3. The client's link heals before the port's others. The write is read as new, and only that list has it refused.

Counting all input as old while any range is missed would need no list, but one closed range would then cost every busy key in the cluster its writes. So the roll call stays until ports watch only a few peers.
A lease period with such exceptions now inherits the expiry before it when it ends. The last three cases of the first table remain only for held bytes in a partition that grows like this (read, not run).

## Clock readings

A write states its due time by its owner's clock, so it waits for a reading that the lease has confirmed. Owners no longer park it. That brought four traps.

- A write that waits is not in flight, so nothing noticed a silent lane. The reading now counts as a call that the lane owes.
- Extensions used to refresh the readings. One of 100 s makes a write due 100 ms early, so a reading is dropped after 10 s, and all are dropped after a silence.
- How long a write is overdue is a hint on the wire, and a connection that is still being made leaves hints out. The write would have passed for timely, so it waits for the connection.
- With memory nodes 400 ms away, the confirmation outlasted a write's patience of 1 s. The simulator showed that, and the patience now grows by one lease.

An owner of 0.4.1 is sent the due time as its deadline. I first refused every overdue write for it, and a load through a new proxy then lost 26,534 of 30,000 writes in one run of three on a crowded machine.
Now an overdue write of the current lease period gets the lease's expiry, which is as safe as that release was. A write that always takes such an owner over 70 ms is refused until it is upgraded, as nothing extends a deadline.

## Who counts as another

Reads name their connection, so that a connection's own reads do not refuse its late writes. That is sound only while the port orders them, so a connection takes a new name after `UNKNOWN`.
A read of several calls keeps the name with which it began, since the router acts for others in between.

## Cost

A lookup through a Redis port carries 9 bytes more, and a timely write none. A pool whose connections all write one key still gets `BUSY` on each connection's first write after a fence, unless it sends `PING` first.

## Idle connections after a pause

The first write of an idle connection after a fence is old, and a busy owner refuses it. We looked for a way to end that which keeps the promise, and found none. An old write that the network held and a new one are the same bytes, and the promise says that the first must be refused.

| Option | What it gives up |
| --- | --- |
| Input is new once TCP must have resent, about twice the silence later | A client whose own link heals later, and one behind a relay |
| Probe the client with a keep-alive, and trust its acknowledgement | The relay. And a socket does not show whether its peer has bytes outstanding. |
| Trust the kernel to have taken all input while only the process stood still | A pause of the whole machine, or one during a partition, looks the same from inside. |
| Close idle connections | Clients that do not check a pooled connection fail their next command too, and reads as well. |
| Owners remember uses exactly | Memory for all keys that were used since the fence, minutes ago |

## Which refusals are needless

| A late write is refused because | |
| --- | --- |
| Another key shares its slot | Needless. A slot now tells its latest key apart, so it takes two. |
| Its range has changed owner twice | Needless, and since [mended](bugs/a-fence-cuts-a-delrange-short.md#verbs-say-when-the-last-request-came) |
| A request overtook it that had been sent before it was due, and had waited too | Needless, but that request would have to carry the latest time at which it can have been sent. A birth is the earliest. |
| Another connection really used the key since | That is the promise. |

## A very slow reading of a lane's clock

A reading lags by its round trip, so a new write that is dated by one of over half a lease may seem overdue, and get `BUSY` at once. Sweeps of 13,334 seeds showed that.

| Rule | Seeds that failed so |
| --- | --- |
| Use any reading until a better one comes | 5 |
| Drop a very slow one after as long again, so that a slow link does not wait at each write | 2. In the one that was read, a write came 52 ms after a reading that a freeze had held. |
| Also drop it at once, unless the reading before was as slow | Neither of those two |
