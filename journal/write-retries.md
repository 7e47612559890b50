# Retrying a write: numbers that follow the clock

## The problem

A write whose answer is lost must be sent again, perhaps to a new owner, and must still apply at
most once and in order. So each range remembers the writes that may be retried. It cannot remember
every client for ever, and once it has forgotten one, it must tell "I never saw this write" from "I
may have seen it and forgotten".

## Options

**A log position in every attempt** was the starting design. The client notes the range's position
before the first send, and the owner answers `UNKNOWN` if it no longer has the history since then.
No clock is involved. We did not build it, for two reasons that show on paper. A position belongs to
one range, so the first write to each of 3,000 ranges would wait a round trip to fetch one, and so
would a write to a range that the client had left alone until its position was too old. And every
split and join would have to translate positions.

**Numbers that follow the wall clock** is what we built. A write's number is the later of the
client's clock and its previous number plus one. Each range logs a horizon that trails its owner's
clock by 30 s, forgets what lies below it, and refuses those numbers from then on. One number means
the same in every range, so a write needs nothing beforehand, and a split just copies the table.

Clocks decide only whether a write is refused, never whether it is applied twice. A client whose
clock is a day behind gets `kStaleNumber` with the floor, adds an offset and takes new numbers: in
the test, three pipelined writes took six attempts, and the next write one. The price is that a
client whose clock is far ahead stays in a range's table until the horizon gets there. That price was too
high: see [what it led to](bugs/a-wrong-clock-keeps-the-retry-table-full.md).

## Order without waiting

Each attempt names the previous unresolved write of its key group, and the owner refuses it unless
that one is in the log. Each also carries the floor, the lowest number still awaited. Three cases
were harder than they looked.

- **A write that ends as `UNKNOWN` may still be in a socket.** Later writes must follow it until
  their floor is above it. At first sight that is so at once, because writes time out in the order
  of their numbers. It is not, once an older write has been given a newer number. So the dead write
  stays in its chain until the floor passes it.
- **Renumbering moves a write behind its successors**, so they must all move too. By the contract,
  none of their old attempts can land. But that rests on the owner comparing the predecessor with
  the attempt's own floor only, and an owner that used the range's floor would look just as right.
  The client therefore waits until every successor has been refused. If one is uncertain or was
  acknowledged, the stale write ends as `BUSY`, which is always true of it. The tests run against
  both kinds of owner.
- **An overloaded owner refuses only the head of a chain as `BUSY`**, and the rest as out of order.
  Relinking and resending the rest each time is quadratic: 1,000 writes to one key made 61,047
  attempts, and the last waited 1,016 ms. Now the second such refusal in a row ends the whole chain:
  under 2,000 attempts and 5 ms. Both figures are in the test loop's made-up time.

One floor serves all ranges, so a single stuck write makes every range keep that client's entries
for up to five seconds. A floor for each range would need the client to know the true bounds.

## How we know that the tests can fail

We removed each rule in turn from `src/client` and ran `client_test`. The random test runs 300 seeds
of 200 writes through refusals, late and duplicate deliveries, moves, splits and clock jumps.

| change | caught by a scripted test | by the random test |
| --- | --- | --- |
| name no predecessor | yes | yes |
| floor = the write's own number | yes | no |
| floor = 0 | yes | no |
| drop an `UNKNOWN` write from its chain at once | yes | no |
| report `BUSY` after an uncertain attempt | yes | yes |
| count an abandoned attempt as refused | yes | yes |
| renumber although a successor is uncertain | no | yes |
| renumber although a successor was acknowledged | yes | yes |
| renumber without the successors | no | yes |
| renumber while a successor is in flight | only after a test was changed for it | no |

Neither kind of test would have been enough alone.
