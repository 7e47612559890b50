# Every command, timed

## The method

The ledger load has four commands and one size of value. To time the rest through both interfaces, `weir bench` would need a
checker for each. Instead `benchmarks/width.py` writes each command with the bytes of its right reply, and one small program replays them.
For the C++ client it has the RESP front end plan the commands beforehand and encodes the answers, so both interfaces and the
peers get the same script and the same check. The encoding counts against the client's rate.

## What the first run showed

One run on five shared cores (load 23 to 43), files in memory. Pipelined commands a second on one connection:

| | Weir, C++ | Weir, RESP | Kvrocks | Valkey |
| --- | --- | --- | --- | --- |
| `GET` 300 B | 559,000 | 474,000 | 153,000 | 1,002,000 |
| `SET` 300 B | 398,000 | 284,000 | 81,000 | 278,000 |
| `SET` 1 MiB | 240 | 186 | 148 | 397 |
| `DEL` | 310,000 | 324,000 | 98,000 | 503,000 |
| `EXISTS`, 1 MiB values | 1,117 | 791 | 15,143 | 79,568 |
| `MGET` of 10 | 77,900 | 23,600 | 28,000 | 119,000 |
| `MGET` of 1,000 | 1,112 | 352, some refused | 236 | 1,277 |
| `RANGE` of 10 | 210,000 | 90,000 | | |
| `RANGE` of a million | 7 | 6 | | |
| `SNAPSHOT CLOSE` | 66,900 | 3,300 | | |

**`EXISTS` fetched the values**, through two hops. The replica could already answer with presence alone, for deletes; clients can now ask for
that. It gave 34,000 and 26,700 a second.

**Clients that wait for their answers were refused.** One that kept 27 `MGET`s in flight had a standing backlog, and after 100 ms
that counted as a flood; so did the bench's closed loops. A flood now has to grow. My first rule looked at the backlog alone, and
failed its test: the lane's throttle moves commands from flight into the backlog, which grows although the client has sent no more. The
rule now counts both. In the next run `MGET` and two of three shapes had no refusals. `surge` still had some; a closed loop's
window can gather on its slowest connection, which may be why.

**Not solved:** a closed loop that saturates the lanes, with 4,096 in flight on each of two threads, still had 5% to 7% of its writes refused. Also
requiring the backlog to be 40 ms old gave 3.4% and 0.2%, but in one run of true overload the median lookup rose from 37 to 86 ms. It was one more condition,
and was not kept.

## Left as it is

- A lone small command takes 120 to 650 µs, against 25 to 160 on the peers. It crosses two or three processes and theirs one.
- `MGET` and `RANGE` through RESP are held by the bounds on what one connection may have in flight ([greedy-clients.md](greedy-clients.md)).
- Pipelined `SNAPSHOT CLOSE`s of one interval wait for each other, as overlapping scans do.
- `EXISTS` inside `MULTI` still fetches values, if the transaction only reads.
