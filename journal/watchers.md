# Leases for 60 nodes: three watchers, and one herald

## The problem

The first load on 20 compute and 40 memory nodes, with 3,000 ranges on 32 cores, worked while each owner used four memory
nodes, and collapsed when each used nearly all. CPU by thread showed why. A busy node beat 267 times a second to every
memory node that it used. Each beat woke a real-time thread, at about 60 µs for both ends, and so pushed the lanes aside.
I had expected the registrar's survey and the ranges' timers to be the trouble. The timers never showed.

## Options

| Option | Brisk beats a second | |
| --- | --- | --- |
| To every memory node in use | Up to 213,000 | The earlier design: the parent of "Beat briskly to three watchers only, which alert the other memory nodes" |
| Count verbs as beats | Fewer under load | Weighed on paper. A starved verb thread would accuse the sender, and quiet pairs would still beat. |
| None; wait for a client's doubt | 0 | Weighed on paper. The client's 16 ms come before the time-out's 15, which leaves too little of 50. |
| To three watchers, which raise an alarm at half the time-out | 16,000 | Built |

The alarm only asks. Every memory node nudges the node and gives it the other half of the time-out, so most of a range's
replicas must still miss the owner themselves. With three memory nodes, all are watchers.

One run each, with `--ack memory`, beside compilers:

| Memory nodes for each owner | Offered writes/s | Before: lease cores; writes/s done | After |
| --- | --- | --- | --- |
| 4 | 100,000 | 2.0; 100,000 | 1.1; 100,000 |
| Nearly all | 100,000 | 13.0; 43,000 | 1.5; 100,000 |
| Nearly all | 300,000 | 20.1; 30,000 | 3.8; 294,000 |

In four freezes, all 40 memory nodes had declared the lapse within 14 to 17 ms, as if each had been beaten to.

The price: an owner that is cut off from its replicas but not from its watchers is found by a client's doubt, or after
6 s if no client asks. And a nudge must be answered in half a time-out, so the time-out should exceed two round trips.

## The fail-over's own storm

A profile of one freeze showed the lease threads on nine cores for 20 ms, just when the lanes needed them. Three replicas
each passed 150 routes to 19 nodes, and memory nodes kept surveying their replicas. Now one memory node passes the routes
on, and the replicas repeat them 60 ms later. It is one that was heard from in the last half time-out, so that it cannot
have frozen with the owner. Claims and routes bring a survey only after a time-out. This change was not timed by itself.

## Idle

Pairs that are not in use beat every 2 s, and a quiet registrar surveys every 10 s. Each compute node also used to list all
routes in etcd every 30 s; it now does so only after a gap in its watch's revisions. The idle cluster went from 0.38 cores
to 0.17, of which etcd has 0.04. The planner still asks every lane for its ranges each second, which takes 0.03.
