# A callback that threw lost the client's other calls

**Found by** an independent tester (a model), on clients.

**How it showed.** One of 100 callbacks threw, and the program caught that around `Poll`. The other 99 writes got `kUnknown`. In an outage their callbacks never ran, and later writes to their keys failed.

**Cause.** The exception unwound the client's own turn, and with it the replies that had been read and the lists that were being worked through.

**Fix.** The client wraps each callback and sink as it takes it. It keeps an exception until the turn has ended, and `Poll` then throws it.

**Not taken.** Making `Poll` `noexcept`, which would abort programs that work today. Making each loop safe for exceptions, which is one rule in dozens of places.

**Cost.** A slot in a table for each call in flight, with no allocation. A call with a sink allocates twice more.

**Test.** `ClientTest.ACallbackThatThrowsHarmsNoOtherCall`.
