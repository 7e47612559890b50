# Commands with very many short keys took five times a lane's bound

**Found by** two independent testers (models): on Redis clients, and on backups and bounds.

**How it showed.** Sixty open transactions of tiny keys grew a one-lane node by 2 to 2.7 GiB, against a bound of 512 MiB. Unfinished commands of empty
words took 2 GiB. A native write of 5.5 million steps, and a `CONFIG GET` with 16 MB of patterns, each stopped the lane for a second or more.

**Cause.** The bounds counted a client's bytes, and not the lists that the node built from them.

**Fix.** A connection declares the capacity of its transaction's steps, of the parser's list of words and of its next request, and its name.
A queued command's words are kept in one string. A command in flight counts its steps as load. An owner stops decoding at the most steps that a
transaction can have, and `CONFIG GET` takes 4 KiB of patterns. The first tester's node then grew by 442 MiB.

**Cost.** Connections with such transactions are closed sooner when the lane is full.

**Tests.** Three in `src/proxy/resp/sharing_test.cc`, on transactions, unfinished commands and load, and `Operations.DecodingStopsAtTheMostStepsThatATransactionCanHave`.
