# Finding a key's owner

## The problem

When an owner dies, thousands of operations want its successor at once, and the whole fail-over has
50 ms. The only guides are hints, which can be stale or point at one another. An operation that
meets no trouble should pay for none of this.

## What we built

Operations never search. They wait in one list in the order of issue, and one search for each cached
route sends probes for all of them. One timer reviews the list, and only while something is wrong;
walking it from the oldest also resends writes in order. In the test, 5,000 operations waiting for a
dead node cause fewer than 80 connection attempts in a second.

A hint replaces a route only if its epoch is higher, so following hints at once must end. Any other
hint only suggests whom to probe. An owner's own answer replaces any route, because a candidate that
died during its take-over can leave a higher epoch than the true owner's.

## Measured choices

These ran against the tests' stand-in owners, in made-up time with a 100 µs round trip. They compare
policies, and say nothing about a real network. Each loser is a one-line change, given here.

**The pause between rounds.** Doubling is the habit, but it can overshoot by as long as the outage
has lasted. The table shows how long after the take-over the write was acknowledged, over 101
take-over times from 15 to 40 ms.

| pause (`Backoff()`) | owner killed: mean, worst | frozen: mean, worst | probes answered: killed, frozen |
| --- | --- | --- | --- |
| the time so far, which doubles | 10.7, 32.0 ms | 5.8, 20.0 ms | 7, 5 |
| an eighth of the time so far | 1.8, 4.6 ms | 1.0, 3.0 ms | 19, 11 |

Doubling alone could use up the 50 ms, so we pay for the extra probes.

**Keys for each round.** A new client does not know which of its waiting keys share a range. With one
probe a round (`kWidthMax = 1`), reading a key in each of 3,000 ranges took 925 ms, close to the
second after which a write is refused. Widening fourfold after each fruitful round, up to 64 sampled
keys, took 16 ms with the same 3,000 probes.

## Cost

We aimed at 200 ns of CPU an operation. Above a bare call's 55 ns, with 64 ranges, a `Get` costs
122 ns and a `Put` 224 ns; with 4,096 ranges, 274 and 380 ns (one run, on a shared machine). The
growth is the B-tree search for the route, which is the largest item in both profiles that we took.
A write makes two allocations and a `Get` one. Allocating is about 4% of a `Put`, so we built no
pool.

A review walks every operation in flight, so reviews are spaced 200 ns apart for each. With 100,000
operations stuck on one range, a redirect for another range can wait 20 ms. Lists for each route
would mend that, if it shows in a real load.
