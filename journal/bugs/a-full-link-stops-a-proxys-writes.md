# Once a proxy's link was full, its writes stopped altogether

**Found by** an independent tester (a model), on the clients.

**How it showed.** A hundred connections each kept one `SET` of 100 KB in flight, over a link of 100 Mbit/s from a proxy to the compute nodes. After the first second no write succeeded. They got `BUSY` or `UNKNOWN`, and the link stayed full.

**Cause.** A write's deadline is under 90 ms ahead, and the call that extends it waited in the same queue. Once that was longer than the lease, both came too late. The proxy then sent the whole value again, which kept the queue long.

**Fix.** While two extensions to a lane are unanswered, further ones also go over a second connection. It closes two seconds after the last. An extension names its lease period and a time, so its order among the writes does not matter.
A compute node passes writes on with the same code.

| Connections, writes in flight on each, bytes | Share of the link before, by the tester | After, one run each |
| --- | --- | --- |
| 100, 1, 100,000 | 0% | 97% |
| 10, 1, 1,000,000 | 0% | 91% |
| 400, 1, 30,000 | 20%, with 475 `UNKNOWN` | 74% |
| 200, 32, 300 | 67%, with 3,560 `BUSY` | 76% |

No write failed in those four runs. The third took four seconds to reach its rate, with 165 late attempts; we did not find out why.

**Cost.** One more connection to each lane that is over 40 ms behind.

**Test.** `src/client/writes/deadlines_test.cc`.
