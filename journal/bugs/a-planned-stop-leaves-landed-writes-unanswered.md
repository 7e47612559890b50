# A planned stop left writes unanswered, which then landed

An independent tester (a model), on the core, killed a memory node and froze etcd, so that a range could not commit. Ten connections sent one `SET` each, and the node got `SIGTERM`.
After 16 s it closed nine of them without a reply. The writes landed when etcd returned, so a client that sent them again, as the manual allows, applied them twice.
Without the stop, their `UNKNOWN` came after 19 to 21 s, where the manual says 5.

There were two causes.

- The stop relied on every write having its answer within 16 s, and sent nothing for one that had not. Now `Pipeline::GiveUpWrites` answers all that are still with the store after 14 s.
  They get `UNKNOWN`, or `BUSY` if they write nothing, as a `WATCH`. The commands behind them get `BUSY`. This holds whatever delays a write.
- The [fix for slow links](a-batch-on-a-slow-link-ends-unknown.md) took every reply for progress of the queue, and excused the calls behind it for the wait. But an owner that cannot commit holds each write for 2 s and then fails it.
  Eight such rounds were excused. Now `kUncertain` and `kBusy`, which an owner sends when it has held a call for too long, excuse nothing.

The cost: if an owner refuses a whole batch as busy for 5 s while the rest is in the kernel's buffers on a slow link, that rest ends as unknown, not as busy.

The tests are `StopTest.AnswersTheWritesThatAreStillOpenBeforeTheNodeEnds`, which got no reply without the fix, and `DispatcherTest.WritesThatAnOwnerHoldsAndFailsEndWithTheirPatience`, whose writes waited up to 19 s.

In the tester's case all ten writes are now answered, with a stop and without. On a machine with over four times as many runnable threads as cores, six runs took 5.0 to 9.5 s, one of them 8.6 s for a lone write.
Patience leaves out the stalls of the node's own thread, which would explain that. It was not traced.
