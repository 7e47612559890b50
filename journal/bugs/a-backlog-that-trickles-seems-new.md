# A backlog that trickled in seemed new, and a prompt client seemed behind

**Found by** an independent tester (a model), within half an hour of [true births](../true-births.md).

**How it showed.** Behind HAProxy with small buffers, a given-up `SET` at the end of 1.8 MB replaced a later write in 7 rounds of 8. And a client that awaited each batch of 50 to 120 KB got `BUSY` within 20 ms, for up to 56% of its batches.

**Cause.** A client counted as behind while its reads filled half of the window, and for 10 ms more. A relay's queue comes in smaller pieces than that. And Linux tunes the window to about twice a batch.

**Fix.** Sizes only raise the doubt, from 16 KiB on. It ends by what the commands show: all are answered and no input is there, or eight reads in a row end with a command. Or it ends after a real pause.

**Tests.** `Fence.ABacklogThatTricklesInStaysOld`, `Fence.AClientThatAwaitsEachLargeBatchIsNotBehind` and `Fence.ASteadyClientThatIsNeverIdleCatchesUp`.
