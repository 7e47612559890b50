# Replies were lost after a protocol error

**Found by** an independent tester (a model), on Redis clients.

**How it showed.** A pipeline had 50,000 `SET`s, one malformed command, and 100 MB more. All were stored, but only half were answered, and the error never came.

**Cause.** The node closed once the kernel had its output. The client's next bytes drew a reset, which dropped what the kernel had not sent.
`QUIT` ended in the same way.

**Fix.** These connections end as in a planned stop: the node shuts its sending side, and drops input until the client closes or falls quiet.
Ten seconds without progress end it anyway; input counts as progress only after `AUTH`. A connection past the node's maximum is still closed at once.

**Cost.** A client that does not close after `QUIT` keeps a descriptor for a second more.

**Test.** `Connection.StaysOpenAfterAProtocolErrorWhileTheClientSends`. The tester's script then lost replies in 0 of 7 pipelines.
