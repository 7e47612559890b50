# Votes took a compute node past its memory budget

**Found by** a model tester. 64 connections each sent a small transaction whose conditions compared seven values of 1 MB in another group.

**How it showed.** The part's owner took about 900 MiB of a budget of 512, and none of 320 transactions passed.

**Cause.** Each vote is a copy of the values, and is kept until its intent has committed. Nothing counted them. Their replies then overran the connection, so all Prepares were sent again.

**Fix.** A vote counts among the bytes that nobody foresaw, like the whole value that a short `APPEND` logs. A range takes 256 KiB of those for each commit, and further Prepares wait.
The same load then took 129 MiB. 143 of the 320 passed, on a crowded machine.

**Cost.** A range gives about 256 KiB of votes for each commit, or one larger vote. The bound is for each range, and not for the lane.

**Test.** `Intents.APartKeepsFewLargeVotesForOneCommit`.
