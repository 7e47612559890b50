# Hiding a stalled owner

**Status:** chosen in the wire model and checked in Spin. [Standbys](standbys.md) has what was built, and where it departs from this.

## The problem

The target is 1.8M writes/s on 20 + 40 machines, with no write over 50 ms. On shared hosts Weir missed 2.4%. A program that only moves the same bytes through one
owner missed 0.5% to 2.3%, so the design is the limit. A quorum hides a stalled memory node, but a stalled owner makes its writes wait.

## The decision

Build [the watching standby](#design-1-the-watching-standby). Each range has a standby, which pings the owner. When the owner falls 12 ms behind the standby's other peers, the standby
fences the replicas and calls the clients, both in one round trip. It commits their writes behind its start record in the next. No stored format changes.

- **On one machine it hides every injected stall,** also with a memory node stalling at the same moment. The worst write took 43 ms, against 230 ms today.
- **On separate machines it cuts the late writes to a fifth or so, and not to none.** That leaves out the load machines' own stalls. With them it is about a third.
- **When many hosts are restless at once, it may gain nothing.** In one of the six series no variant clearly beat doing nothing.
- **Clients must not start take-overs.** That was the first proposal, and it collapsed on real machines.

The runner-up is to [move load off nodes that stall often](#design-2-moving-load-off-nodes-that-stall-often). It needs no new protocol, and did nearly as well against the hosts' own stalls.
It cannot hide a stall that nothing foretold.

## The model

`benchmarks/wire_model/` has the ledger's bytes, crossings and syncs, and stores nothing. Its waits include a whole tick of 3 ms. A node's 150 ranges form four
shares, each with its own standby. A take-over costs the successor 50 µs for each range, and each replica 25. **Those two are guesses.**
The model includes refused appends, resends, parked lookups, the doubled load of a standby, and the move back after a calm second.

| Variant | What starts a take-over | As a flag of `drive.py` |
| --- | --- | --- |
| none | Nothing | `none` |
| today | A lease of 15 ms, which adapts as `lease::Pulse` does. The take-over has four round trips. | `today` |
| lease, 2 round trips | The same, with the short take-over | `lease` |
| shed | A lease of 100 ms or more, or an owner's second stall in 5 s. The ranges return after 5 calm seconds. | `shed` |
| hedge N | A client's write has waited N ms, so it sends the standby all that it awaits from that share. | `hedge,patience-ms=N` |
| watch N | The owner's echoes are N ms behind those of the standby's second quickest peer. | `watch,patience-ms=N` |
| second path N | Nothing. After N ms the standby commits the write without a fence. This is unsafe, and only a bound. | `second-path,patience-ms=N` |
| standby | Short for watch 12 W B2 F E | `standby` |

| Letter | Switch | Flag |
| --- | --- | --- |
| E | A retry that two of the fence's replies hold is answered at once. | `early-answers=1` |
| F | Only a fit standby takes over: its own pings must take under 16 ms, instead of 25. | `stall-ms=16` |
| BN | Each alarm adds N ms to that standby's patience, which fades in a second. | `backoff-ms=N` |
| W | A deposed owner raises no alarm until it has seen its successor answer promptly. | `take-back=0` |
| H | No client hedges in the 300 ms after a take-over. | `hold-ms=300` |
| U | A fence is answered before its promise is on disk. Spin later showed that this is unsafe. | `sync-promise=0` |

It flatters today's design: successors have warm connections, alarms take no detour, and clients hear of the new owner in one hop. It leaves out overload, failed take-overs,
the verbs for each range, and the third replica's catching up. Every write that reads starts its read at once, as if its key were not in the log's tail.

In the tables, stalls of "owners" stop one compute node for 60 to 200 ms once a second. "Both" stops a memory node at the same moment. An alarm is the take-over of one share. Waits are rounded up, so 50 is not yet late.

## One machine

Five compute and six memory nodes took 96,000 writes/s and as many lookups, on four cores of a busy machine, with real-time priority. A sync was a sleep of 1 ms. Each run lasted 10 s.
Every message was delayed by 1.5 ms, and the median write took 14 ms. Weir itself had 1.7% late in such a test, and at worst 200 ms.

| Stalls | Variant | Worst of each run, ms | Late in each run, % | Writes that read, % | Lookups, % | Alarms a run |
| --- | --- | --- | --- | --- | --- | --- |
| both | hedge 15 | 9196, 5731, 7222 | 32.18, 64.07, 59.31 | 64.17 | 56.71 | 4890 |
| both | hedge 20 | 212, 46, 47 | 2.12, 0, 0 | 0.97 | 0.87 | 113 |
| both | hedge 20 E U | 39, 39, 44 | 0, 0, 0 | 0.001 | 0 | 39 |
| both | hedge 20 H E | 199, 42, 165 | 0.17, 0, 0.24 | 0.15 | 0.14 | 34 |
| both | hedge 25 | 53, 53, 54 | 0.01, 0.01, 0.01 | 0.13 | 0.05 | 35 |
| both | hedge 30 | 59, 58, 59 | 0.09, 0.12, 0.09 | 0.26 | 0.14 | 35 |
| both | lease, 2 round trips | 198, 200, 170 | 1.16, 0.94, 0.63 | 1.02 | 0.90 | 25 |
| both | none | 204, 181, 197 | 1.71, 1.76, 2.11 | 2.04 | 1.79 | 0 |
| both | second path 20 | 39, 37, 37 | 0, 0, 0 | 0.001 | 0 | 0 |
| both | shed | 206, 180, 176 | 1.19, 1.78, 2.00 | 1.92 | 1.57 | 18 |
| both | standby | 43, 43, 43 | 0, 0, 0 | 0.002 | 0.001 | 36 |
| both | today | 231, 211, 186 | 1.30, 1.70, 0.87 | 1.50 | 1.19 | 25 |
| both | watch 12 | 45, 46, 47 | 0, 0, 0 | 0.001 | 0 | 36 |
| both | watch 12 B4 F E | 44, 46, 45 | 0, 0, 0 | 0.006 | 0.004 | 36 |
| both | watch 12 E | 41, 41, 63 | 0, 0, 0.13 | 0.08 | 0.01 | 36 |
| both | watch 12 E U | 39, 39, 39 | 0, 0, 0 | 0 | 0 | 36 |
| both | watch 12, 200 µs a range, F E | 63, 60, 70 | 0.15, 0.12, 0.13 | 0.37 | 0.23 | 37 |
| both | watch 12, 4 round trips, F | 60, 58, 60 | 0.21, 0.25, 0.20 | 0.41 | 0.16 | 36 |
| both | watch 12 F E | 42, 42, 43 | 0, 0, 0 | 0 | 0 | 36 |
| both | watch 12 U | 47, 45, 46 | 0, 0, 0 | 0.001 | 0 | 36 |
| both | watch 16 E U | 41, 43, 55 | 0, 0, 0.005 | 0.01 | 0.006 | 36 |
| both | watch 16 F E | 45, 44, 56 | 0, 0, 0.02 | 0.07 | 0.02 | 36 |
| both | watch 20 E U | 54, 47, 49 | 0.005, 0, 0 | 0.07 | 0.04 | 35 |
| both | watch 8 E U | 34, 35, 35 | 0, 0, 0 | 0 | 0 | 36 |
| owners | hedge 15 | 2314, 8380, 6060 | 58.91, 65.26, 64.45 | 78.23 | 61.39 | 5005 |
| owners | hedge 20 | 120, 48, 118 | 0.04, 0, 0.05 | 0.04 | 0.03 | 46 |
| owners | hedge 20 E U | 38, 41, 44 | 0, 0, 0 | 0.001 | 0 | 37 |
| owners | hedge 25 | 51, 77, 55 | 0.003, 0.19, 0.007 | 0.26 | 0.08 | 48 |
| owners | hedge 30 | 57, 58, 59 | 0.09, 0.13, 0.08 | 0.26 | 0.14 | 35 |
| owners | lease, 2 round trips | 195, 201, 178 | 1.17, 0.94, 0.75 | 1.10 | 0.94 | 25 |
| owners | none | 201, 181, 197 | 1.70, 1.76, 2.10 | 2.03 | 1.79 | 0 |
| owners | second path 20 | 37, 59, 39 | 0, 0.08, 0 | 0.07 | 0.007 | 0 |
| owners | shed | 158, 201, 184 | 1.09, 1.60, 1.99 | 1.75 | 1.49 | 18 |
| owners | standby | 43, 42, 42 | 0, 0, 0 | 0.001 | 0.001 | 36 |
| owners | today | 206, 216, 181 | 1.45, 1.32, 0.87 | 1.41 | 1.14 | 26 |
| owners | watch 12 | 48, 46, 47 | 0, 0, 0 | 0.002 | 0 | 36 |
| owners | watch 12 E | 42, 40, 42 | 0, 0, 0 | 0 | 0 | 36 |
| owners | watch 12 E U | 41, 39, 38 | 0, 0, 0 | 0 | 0 | 35 |
| owners | watch 12 U | 45, 44, 45 | 0, 0, 0 | 0 | 0 | 36 |
| owners | watch 16 E U | 43, 42, 45 | 0, 0, 0 | 0.002 | 0.002 | 36 |
| owners | watch 20 E U | 47, 46, 49 | 0, 0, 0 | 0.05 | 0.05 | 35 |
| owners | watch 8 E U | 34, 34, 35 | 0, 0, 0 | 0 | 0 | 36 |

Watch 12 E, watch 16 F E and the second path each passed 50 ms in one run, only through stalls of the load generator. With a delay of 2.5 ms the median was 18 ms, as on the real machines:

| Stalls | Variant | Worst of each run, ms | Late in each run, % | Writes that read, % | Lookups, % | Alarms a run |
| --- | --- | --- | --- | --- | --- | --- |
| both | hedge 25 H E | 204, 51, 196 | 0.18, 0.001, 0.75 | 0.68 | 0.49 | 43 |
| both | none | 206, 193, 199 | 1.83, 1.92, 2.23 | 2.25 | 1.92 | 0 |
| both | second path 25 | 49, 46, 46 | 0, 0, 0 | 0.18 | 0.03 | 0 |
| both | standby | 50, 50, 50 | 0, 0, 0 | 0.19 | 0.15 | 36 |
| both | watch 12 F E | 47, 47, 49 | 0, 0, 0 | 0.13 | 0.12 | 36 |
| both | watch 16 F E | 52, 51, 54 | 0.003, 0.002, 0.007 | 0.29 | 0.20 | 36 |
| both | watch 8 F E | 43, 43, 45 | 0, 0, 0 | 0.06 | 0.06 | 36 |

What each change gains by itself:

| Change | Gain |
| --- | --- |
| A trigger that does not adapt to the last stall | From 1.3% late to 0.22%, with four round trips |
| Two round trips, with clients called at the start | From 0.22% to none. The worst write falls from 60 ms to 46. |
| Two round trips under today's lease | Little: from 1.3% to 0.9% |
| Early answers | 5 ms of the worst write |
| An unsynced promise | 0 to 2 ms |
| Each millisecond less of patience | 1 ms |

**Today's lease switches itself off.** After a gap it waits half as long again, for 5 s. So a node that stalls often is never replaced, which is the case that matters.

**The CPU for each range is the chief risk.** At 200 µs instead of 50, the worst write took 60 to 70 ms. Measure Weir's figure first. If it is too high, use more standbys or fewer ranges.

## Separate machines

### The question

On one machine the stalls are those that the driver injects: clean, one at a time, and long. Real hosts also have short gaps, slow spells
and late packets, on standbys and load machines too. Which trigger of a take-over lowers the share of late writes there, at what delay, and
what do its false alarms cost? One machine cannot say, since all its processes share their stalls.

The smallest cluster that answers it has 8 compute, 16 memory and 4 load machines, at the ledger's rate for each node: 90,000 writes/s an owner.

### The answer

Each machine had four cores of a shared host, and traffic passed through tunnels. Variants took turns for 35 minutes, in six series. Slices lasted 10 s in the first, 7 s in the second, and then 5 s.
**Equal runs differed up to a hundredfold,** so only large differences that repeat mean anything. "Net" leaves out the times in which a load process heard from no owner at all for 10 ms.

These three variants ran in both of the last two series. They were picked after the first four had been seen.

| Stalls | Variant | Runs | Late, % | Net | Writes that read | Lookups | Each load machine: late (net; its own stalls, ms a run) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| both | none | 9 | 7.84 | 6.96 | 12.93 | 8.03 | 7.6 (7.1; 81), 9.1 (6.7; 196), 7.2 (7.1; 29), 7.4 (6.9; 116) |
| both | shed | 9 | 5.65 | 4.45 | 12.22 | 5.70 | 6.4 (4.6; 164), 7.0 (4.4; 194), 4.7 (4.3; 68), 4.5 (4.4; 26) |
| both | watch 12 F E | 9 | 3.00 | 1.28 | 7.75 | 4.10 | 4.0 (1.7; 331), 5.7 (1.5; 274), 1.1 (1.0; 60), 1.2 (1.0; 70) |
| none | none | 9 | 6.51 | 5.54 | 10.82 | 6.76 | 8.4 (5.7; 322), 6.5 (5.8; 94), 5.6 (5.3; 39), 5.6 (5.4; 67) |
| none | shed | 10 | 1.81 | 1.27 | 6.97 | 1.91 | 3.4 (1.7; 325), 1.1 (1.1; 26), 1.3 (1.2; 19), 1.4 (1.2; 63) |
| none | watch 12 F E | 10 | 2.00 | 1.06 | 5.91 | 2.93 | 1.5 (1.1; 149), 1.2 (1.0; 35), 1.3 (1.0; 45), 4.0 (1.1; 242) |

- Watch beat none in the mean of series 2, 4, 5 and 6. **In series 3 it did not:** net, 2.2% to 4.2% against 2.8%. That series had no rule F, but I cannot show that this was the cause.
- Patience from 12 to 20 ms cannot be told apart. Without F, 12 was worse than 16, and 8 made a storm in its one run.
- F halved the alarms in series 4, and B cut them by half or more again. Neither clearly changed the late share, and nor did W. They are kept because real alarms cost more than the model's.
- About half of none's late writes waited mostly between owner and replicas. Watching removed most of those too, so the slow machine was the owner's.
- Of watch's remaining late writes, about two thirds had been resent: the take-over came, but too slowly.
- Writes that read first, such as Redis's `DEL`, were late two to three times as often as blind ones under watch. They cross the network twice more.
- Watch 1000 only pings. In series 5 it had 8.9% and 10.3% net, where none had 4.9% and 9.7%. So the pings may have a cost, which all of watch's figures include.
- The chosen variant, with W and B2, ran only in series 6. It had 0.3% net, and 1.7% with injected stalls, where none had 6.4% and 4.8%.
- A load machine's own stalls cannot be hidden. They were half of what was late under watch.

Every run follows. One is left out: the first of series 6, of none, began before its machines had their command, and had 83% late.
In series 1 clients had no bound on their requests. The hedges' collapse there spilled into the next slices, and one load machine missed three of them.
From series 2 on, a client refuses what exceeds 300 ms of requests, and counts it as late.

| Series | Stalls | Variant | Median, worst, ms | Late in each run, % | Mean | Net | Alarms a run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none | hedge 20 | 7881, 56305 | 79.35 | 79.35 | 78.02 | 3511 |
| 1 | none | hedge 30 | 3655, 10793 | 67.04 | 67.04 | 26.71 | 489 |
| 1 | none | none | 15, 983 | 6.87 | 6.87 | 6.86 | 0 |
| 1 | none | second path 20 | 20, 202 | 4.60 | 4.60 | 3.37 | 0 |
| 1 | none | shed | 18, 150 | 1.77 | 1.77 | 1.73 | 0 |
| 1 | none | today | 17, 239 | 3.82 | 3.82 | 3.81 | 2 |
| 1 | none | watch 12 | 17, 1967 | 7.69 | 7.69 | 3.63 | 314 |
| 1 | none | watch 12 E U | 21, 148 | 1.23 | 1.23 | 0.55 | 300 |
| 1 | none | watch 20 E U | 16, 168 | 0.23 | 0.23 | 0.20 | 37 |
| 1 | none | watch 8 E U | 22, 1039 | 11.09 | 11.09 | 8.10 | 2111 |
| 2 | none | hedge 30 H E U | 17, 156 | 0.04, 6.75, 0.07 | 2.29 | 2.07 | 238 |
| 2 | none | hedge 40 H E U | 17, 265 | 0.003, 9.10, 0.17 | 3.09 | 2.67 | 111 |
| 2 | none | none | 16, 342 | 4.27, 0, 8.08 | 4.12 | 4.07 | 0 |
| 2 | none | second path 25 | 19, 336 | 0.08, 19.63, 0.10 | 6.60 | 6.20 | 0 |
| 2 | none | shed | 18, 149 | 0.50, 1.39, 1.42 | 1.10 | 0.92 | 0 |
| 2 | none | today | 18, 280 | 2.66, 0.27, 3.64 | 2.19 | 2.08 | 3 |
| 2 | none | watch 12 E U | 17, 210 | 0.29, 0.24, 3.33 | 1.29 | 0.29 | 137 |
| 2 | none | watch 16 E U | 17, 142 | 0.61, 0.06, 0.85 | 0.50 | 0.34 | 102 |
| 2 | none | watch 20 | 17, 140 | 0.10, 0.53, 0.38 | 0.34 | 0.23 | 28 |
| 2 | none | watch 20 E U | 15, 246 | 0.37, 0.09, 2.22 | 0.89 | 0.67 | 56 |
| 2 | none | watch 30 E U | 17, 199 | 1.04, 0.88, 1.07 | 1.00 | 0.93 | 15 |
| 3 | none | hedge 30 H E U | 21, 560 | 3.52, 16.65, 0.55, 6.64, 2.36, 37.25, 20.10, 14.63, 0.11, 2.94 | 10.47 | 9.73 | 259 |
| 3 | none | none | 18, 193 | 0.11, 8.21, 0.85, 7.88, 1.30, 3.66, 2.84, 4.75, 3.58, 2.99 | 3.62 | 2.79 | 0 |
| 3 | none | shed | 21, 210 | 1.92, 6.99, 0.49, 0.91, 0.22, 15.63, 6.58, 2.08, 0.70, 1.48 | 3.70 | 2.31 | 0 |
| 3 | none | today | 19, 300 | 2.48, 16.73, 5.11, 5.96, 1.04, 12.77, 3.08, 3.21, 1.05, 6.09 | 5.75 | 3.91 | 2 |
| 3 | none | watch 12 E U | 20, 341 | 1.07, 2.15, 1.15, 2.47, 7.08, 14.93, 10.99, 1.98, 0.42, 1.35 | 4.36 | 4.20 | 378 |
| 3 | none | watch 16 | 19, 421 | 6.48, 0.94, 0.28, 0.38, 11.07, 0.72, 8.40, 3.60, 2.87, 4.42 | 3.92 | 2.30 | 108 |
| 3 | none | watch 16 E U | 19, 270 | 1.10, 1.48, 0.19, 1.02, 4.10, 1.96, 17.69, 0.10, 0, 2.76 | 3.04 | 2.66 | 107 |
| 3 | none | watch 16, back after 5 s, E U | 19, 414 | 5.98, 1.17, 0.12, 0.18, 13.93, 1.73, 13.21, 0.25, 1.06, 7.92 | 4.55 | 2.29 | 100 |
| 3 | none | watch 20 E U | 19, 461 | 0.42, 2.25, 0.50, 0.24, 8.26, 0.97, 13.75, 0.26, 0.35, 4.25 | 3.12 | 2.23 | 44 |
| 4 | both | hedge 30 H E | 20, 409 | 11.76, 6.18, 5.99, 4.62, 5.00, 9.04 | 7.10 | 6.49 | 253 |
| 4 | both | none | 17, 585 | 6.12, 2.55, 2.82, 3.62, 9.12, 33.64 | 9.65 | 9.20 | 0 |
| 4 | both | today | 20, 496 | 10.65, 4.02, 2.98, 8.00, 2.55, 16.48 | 7.45 | 6.59 | 25 |
| 4 | both | watch 12 E | 19, 650 | 21.46, 3.96, 4.11, 0.49, 15.27, 1.50 | 7.80 | 5.89 | 284 |
| 4 | both | watch 16 E | 17, 380 | 3.50, 0.41, 0.58, 0.08, 7.41, 0.48 | 2.08 | 1.19 | 85 |
| 4 | both | watch 16 F E | 18, 272 | 0.23, 0.61, 0.31, 0.86, 10.67, 0.65 | 2.22 | 2.06 | 46 |
| 4 | both | watch 20 E | 17, 230 | 0.48, 0.78, 0.21, 0.42, 6.61, 1.61 | 1.69 | 0.91 | 40 |
| 5 | both | none | 21, 347 | 13.27, 6.42, 23.91, 2.73 | 11.58 | 9.69 | 0 |
| 5 | both | shed | 22, 424 | 11.70, 3.59, 5.45, 10.97 | 7.93 | 6.24 | 12 |
| 5 | both | watch 1000 F E | 22, 496 | 4.96, 18.16, 15.62, 4.09 | 10.71 | 10.29 | 0 |
| 5 | both | watch 12 B4 F E | 20, 284 | 0.36, 10.76, 6.30, 1.16 | 4.64 | 3.72 | 47 |
| 5 | both | watch 12 F E | 21, 220 | 12.22, 1.15, 1.69, 1.19 | 4.06 | 1.59 | 175 |
| 5 | both | watch 16 F E | 21, 328 | 10.89, 1.88, 1.48, 1.88 | 4.03 | 1.79 | 69 |
| 5 | none | none | 18, 327 | 0.95, 0.81, 12.67, 15.02, 0.29 | 5.95 | 4.88 | 0 |
| 5 | none | shed | 19, 188 | 2.00, 0.20, 1.08, 3.91, 0.80 | 1.60 | 1.27 | 0 |
| 5 | none | watch 1000 F E | 19, 359 | 15.15, 2.92, 19.94, 5.23 | 10.81 | 8.95 | 0 |
| 5 | none | watch 12 B4 F E | 21, 176 | 2.69, 1.79, 3.60, 0.51 | 2.15 | 1.16 | 36 |
| 5 | none | watch 12 F E | 19, 235 | 3.01, 0.69, 2.14, 2.48, 0.56 | 1.78 | 1.43 | 142 |
| 5 | none | watch 16 F E | 21, 200 | 4.67, 2.82, 3.53, 1.02 | 3.01 | 1.38 | 52 |
| 6 | both | none | 17, 372 | 6.46, 3.99, 1.89, 2.95, 8.92 | 4.84 | 4.78 | 0 |
| 6 | both | shed | 19, 363 | 7.01, 4.15, 1.96, 3.91, 2.13 | 3.83 | 3.01 | 9 |
| 6 | both | watch 12 W B2 F E | 20, 382 | 4.22, 2.46, 5.11, 2.19, 0.62 | 2.92 | 1.69 | 48 |
| 6 | both | watch 12 W F E | 19, 263 | 3.71, 0.90, 6.87, 1.45, 0.84 | 2.76 | 1.01 | 108 |
| 6 | both | watch 12 F E | 19, 174 | 4.70, 0.82, 3.34, 0.62, 1.28 | 2.15 | 1.03 | 120 |
| 6 | none | none | 19, 401 | 0.12, 3.27, 12.46, 12.97 | 7.21 | 6.37 | 0 |
| 6 | none | shed | 19, 206 | 2.02, 1.13, 0.09, 4.07, 2.78 | 2.02 | 1.27 | 0 |
| 6 | none | watch 12 W B2 F E | 18, 122 | 0.72, 1.35, 0.003, 1.26, 0.47 | 0.76 | 0.30 | 31 |
| 6 | none | watch 12 W F E | 19, 380 | 1.38, 0.13, 0.27, 10.79, 4.26 | 3.37 | 1.97 | 82 |
| 6 | none | watch 12 F E | 19, 302 | 0.89, 0.97, 0.08, 7.91, 1.30 | 2.23 | 0.69 | 87 |

## What failed, and wrong guesses

**Hedging by clients.** A write's wait sums four crossings and a sync, so its usual tail overlaps any delay that is short enough. The unluckiest of all clients then moves a whole share. The resends
slow everyone, and start more hedges. At 20 and 30 ms the median wait grew to seconds. A pause after each take-over stopped the collapse, but was worse than doing nothing in series 3, and
left a second stall unhidden. A client also cannot know whether the standby is any better off. I had expected it to lose narrowly.

**One round trip.** Sending the start record with the fence loses writes (`START_WITH_FENCE`). A replica that lacks a committed write gets the highest epoch, and a later owner adopts its log. A standby that
shadows the tail has the same fault, since it cannot know that its shadow is complete. If the record is only tentative, two replicas cannot show a later owner whether it committed, so all three must answer.
That fails when a memory node stalls too. Early answers get most of the gain safely.

**A second path to the quorum,** as with CURP's witnesses. This is on paper, from my memory of that protocol. It also needs all three replicas. It covers only blind writes to different keys, and every lookup
would have to learn of writes that the owner never saw. Its bound in the model was 37 ms against 41 to 43, with a hedge at 20 ms. On real machines its duplicates, 25% to 40% of all writes, left it no better than none.
Two owners that both order every write, as in Copilot, would double the compute nodes' traffic. I did not model that.

**Not syncing the promise.** Two replicas can crash and forget it, and the successor then cuts what a lower epoch has committed since. I found that by reasoning, and Spin finds a violation too (`UNSYNCED_PROMISE`). Series 1 to 3 ran before I knew that.

**Detection by memory nodes,** which would fence themselves and send their replies unasked. On paper it saves one hop. But clients must still be called, which takes the same round trip as the fence.
And one replica's false alarm would cost the owner that replica.

**One epoch for a whole lane.** It would save nothing on the wire, as a turn's fences already share a packet and a sync. It would change the stored formats.

**Keeping ranges away for longer.** Moving back after 5 s instead of 1 showed no gain.

## Design 1: the watching standby

Time decides only when a take-over is tried, as today. Leases stay, with a longer time-out, for ranges whose standby has failed too.

### Choosing and warming

The planner gives each lane four standbys on other nodes, and spreads its ranges evenly over them. The relation is mutual, so one packet carries a ping and an echo. A standby connects to
the replicas of its ranges beforehand. Clients connect to the standbys in their routes. A lane must have room for a quarter more load, and at worst it has double.

### Watching

Each lane pings its standbys in every turn, from its own loop, so a hung lane is caught too. It times them by a clock that counts at most 4 ms for a turn.

1. A peer's **lag** is how much older its last echoed ping is than that of the second quickest peer.
2. A lane is **fit** if for 20 ms neither its turns nor that second peer's echoes were over 16 ms late.
3. A fit standby takes over all that it covers for a peer whose lag exceeds 12 ms. Each alarm adds 2 ms to that, fading in a second.
4. The deposed owner becomes the standby. It raises no alarm until it has seen a lag under 4 ms, or a cut link would pass the ranges to and fro.
5. Once it has been fit for a second, it takes its ranges back by the same procedure, a quarter of them every 100 ms.

With fewer than five compute nodes there are too few peers to compare, and pings to memory nodes must stand in. That was not measured. A request that holds a lane for 12 ms would now
move its ranges, and then hold the standby, so turns must be bounded first.

### Messages

| Message | From, to | Fields | Meaning |
| --- | --- | --- | --- |
| `Route` | | Gains `standby`, a seat | A hint, which etcd need not keep |
| `SetStandby` | Planner, owner | range, seat | |
| `Cover` | Owner, standby | routes; ranges that it no longer covers | Sent on each change, and whole on a new connection |
| `Ping` | Lane, lane | As today | |
| `AwaitMoves` | Client, lane | The last sequence number seen | Answered, with a number and routes, once the lane begins or loses a take-over |
| `Fence` | Standby, replica | Gains `tail_max` (32 KiB) and `segment_size` | |
| `Fence::Reply` | | Gains `previous_promise`, `tail_start`, `tail` and `room` | The tail is the whole records from `held_by_all`, or the last that fit. |

A replica checks a fence exactly as today. Before it answers, its journal has the promise and all of the log that it reports. It grants the segment from the reserve for logged records.

### The take-over

This part is built, with [a simpler rule for the recheck](short-take-over.md) and without early answers.

1. The standby sends its fences, and answers every `AwaitMoves` with the new routes. It parks the requests that come.
2. With two replies it checks the conditions below. If one fails, it goes on with today's recheck and `Sync`, under the same fence.
3. It adopts the longer log. It answers the retries that both replies hold.
4. In one WRITE and FLUSH to each replica it appends what that one lacks, the start record, and the parked writes. A third replica whose log is a prefix within the tail is treated alike, and any other gets a `Sync`.
5. Once the start commits, it answers the other retries, and serves lookups, scans and holds. It tells the old owner and the memory nodes, as today.

The short way needs all of these:

- `quorum::Decide` finds a majority of voters, with no search of other nodes: there is a route, and no leap, tombstone or decree.
- Both logs have the same last epoch. So one is a prefix of the other, and nothing is cut.
- The longer one's tail reaches back to the shorter one's end, and to the applied position.
- Beyond the applied position, there is no record that splits, seals, joins, or changes the replicas. The set has three members.
- Both replicas granted a segment.

**Early answers** need one thing more. Each reply's `previous_promise` must equal its log's last epoch. Otherwise a later owner may have copied the records there without committing them, and a third log can still
outrank both. The successor parses the tail, so it knows which writes lie beyond the shorter log's end. Those wait for the start.

### The promises

**At most once, and in order.** A client that hears of a higher epoch resends all that it awaits from the range, oldest first, with the same numbers and `in_doubt`. The adopted retry table finds the writes that were logged.
`after_distance` holds back one whose predecessor is missing. Attempts that the old owner reads late are refused by the replicas. A route from `AwaitMoves` is tentative: if that lane gives up, it answers `kElsewhere`, and the client must accept a lower epoch again.

**Writes that read.** Their outcomes are in the retry table, so a resent `DEL` or counter gets its first result. A new one whose keys are not in the tail reads at the applied position, beside the start record.
Otherwise it waits for the start. Its outcome is logged behind the start, so it cannot commit without the log that it read.

**The voting rule and quarantine.** The short way has no recheck, which is the variant `ONE_ROUND_TRIP` of [the voting model](voting-model.md). So *every* take-over must follow its rules: a reply is void once the best log names a later incarnation,
also that of an empty voter; and a take-over from all members rechecks, and commits its start on each of their voters. The short way must therefore stay off until all compute nodes have those rules. A replica in quarantine counts for nothing in it.

**Splits, joins and snapshots.** The upper part of a split inherits the standby, and is covered once it serves. Freezes and stamps of the old owner fail their confirmation, as in any take-over. With several alarms a second, long reads across
ranges will start again more often, and a floor that waits for an owner's first second may seldom rise. Neither was measured.

**Redis ports.** A write's deadline is by its owner's clock. So a port must read the standbys' clocks beforehand, and give each resend a new deadline, or it loses a round trip. The successor checks the term when it logs the write.
Lookups wait for the start, which settles a fenced node's writes in the adopted log. **A port on the stalled node stalls its own clients,** and nothing here hides that. To hold 50 ms, the port must run on the application's machine.

### What Spin checked

`model/standby.pml` has a client's pipelined writes, resent to any owner at any time, with writes behind the start and early answers. `EARLY_ANSWERS` adds those answers to `range.pml`, which has the voting rule and restarts.

| Model | Owners | Writes | Restarts | Million states | In |
| --- | --- | --- | --- | --- | --- |
| `standby` | 3 | 2 | 0 | 0.67 | `run` |
| `standby` | 4 | 1 | 0 | 4.0 | `run deep` |
| `takeover` | 2 | 1 each | 1, with rollbacks and clean stops | 0.29 | `run` |
| `takeover` | 2 | 1 each | 2, with rollbacks | 64, by hashes | `run deep` |
| `takeover` | 2 successors | 1 each | 2 | 218, by hashes | Once |
| `takeover` | 3 | 1 each | 1 | 157, by hashes | Once |

All pass. Spin finds a violation without each of six rules: the second reply, the same last epoch, the previous promise, the start before any other commit, the retry table, and the predecessor.
The previous promise takes four owners to matter. Early answers from replicas that are not voters passed too, with two restarts, but gain nothing.
The models leave out the reads of writes that read, terms, segments, and early answers during a change of replicas.

## Design 2: moving load off nodes that stall often

This needs no new take-over and no new rule of safety, since it uses the planner's moves. Retries, votes, splits and Redis ports work as today.

1. Lanes ping four peers and measure lags, as above. A lag over 25 ms is a stall.
2. A lane that has seen a peer stall twice in 5 s, and has had no stall of its own in that time, takes its quarter of that peer's ranges. It uses today's `Take`, with `optional` set, for a quarter every 100 ms at most.
3. A node takes its ranges back after 5 s without a stall. The planner leaves them alone meanwhile.
4. Leases last 100 ms or more, so that no fail-over happens in the midst of a stall.

The wire needs `SetStandby`, `Cover`, and a count of stalls in `Report`. No stored format changes. It cut the hosts' own late writes from 5.5% to 1.3% net, with one or two moves a run where watching had a hundred alarms.
In series 3 it gained as little as the rest. With injected stalls it left 4.5% late where watching left 1.3%, and a frozen owner costs over 100 ms.

Its pings, lags and standbys are the first half of design 1, so it is the step to build first.
