# Bulk loads lost up to 60% of their commands unless they said what they were

**Found by** independent testers (models), on the Redis protocol, on limits, and on what the manual admits.

**How it showed.** Two `redis-cli --pipe` loads at once stored 570,000 to 821,000 of 1,200,000 keys. A lone load was refused in part too, if it began with one `EXISTS` or followed another within two seconds.
Loads of `INCR` got `BUSY` even after `CLIENT BULK ON`.

**Causes.** There were two.

- A port held back only a connection that had never read and was [its only overloaded one](../redis-overload.md#who-is-spared). It also remembered closed ones.
- Being a load spared a connection only the port's own refusals. An owner's `BUSY`, or a second of being put off, ended a write as for anyone. On disks slowed to 8 MiB/s, I saw one of two piped loads lose 4,719 of its 6,000 commands that way.

**Fix.** Any connection is a load while at most one in 64 of its recent commands is a read. The record of overloaded connections is gone.

A load's writes are also sent again when an owner is busy. The router does that, since it keeps a group's writes in order through retries. The port could not: by the time it hears of a refusal, a later write to the key may have landed.
The wait lasts as long as the store has taken a write of any of the lane's loads in the last 4 s, and 20 s for any one write. So a full disk still gives its `BUSY`, with no list of which reasons pass.

My first version asked for a success of the connection's own, and for two whole commands. Four loads of 1 MB values on slow disks then lost 10 of 60 writes. I changed both rules at once, and three runs lost none.

Waiting alone made another case worse. With 64 connections of 8,000 `INCR`s on four crowded cores, the old code ended 2,014 and 3,315 as `UNKNOWN`. With waiting it was 12,749 and 154,193 in the runs between those, and over 260,000 in another.
A writer to another range waited 4 to 6 s, where it had been 1. The refusals had been all that shortened the owner's queue.
So a load now has a window, which starts at 64 KiB, grows while answers are prompt, and shrinks once they queue for 100 ms. Three runs then had no error, nor did one each with `DEL` and `SET … NX`, and that writer waited 0.14 s at most.

**Cost.**

- A paced client that only writes is no longer refused when it sends too fast. It falls behind without bound, unless it sends `CLIENT BULK OFF`. That includes `weir bench` over RESP without lookups. [No guess can tell it from a load](a-piped-load-is-refused.md). I did not measure its waits again.
- A pipeline of writes learns of a full store up to 4 s later, or 20 s while another load is served, and one that its client has abandoned may land for 25 s, where it was 5.
- Resending wastes work. On disks of 10 MiB/s the owner refused about 700,000 attempts at 160,000 writes, in some eleven seconds. Without the window it was about twice as many.
- A pipeline of writes needs a few round trips to reach its full depth, at first and after a stall. A range that is away fills its window sooner, and then holds up its writes to other ranges. Neither was measured.

**What is left.** A fence still refuses a load's writes, as it must. Reads on a bulk connection still get the store's `BUSY`.

**Tests.** `OverloadTest.SeveralWritersAreHeldBackButNotAModestClientBesideThem`, `src/proxy/resp/patience_test.cc`, `src/client/writes/patient_parties_test.cc` and `tests/test_bulk_loads.py`.
