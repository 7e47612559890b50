# The recipe for paging in reverse never ended

**Found by** an independent tester (a model), on Redis clients.

**How it showed.** With the empty key stored, paging through `RANGE "" m LIMIT 2 REV` as documented started again from the top of the store.

**Cause.** The recipe passed the last key as the next `end`, and an empty `end` means no bound. Each reply was right for its request.

**Fix.** The recipe, for RESP and for C++, now stops when the last key is `start`. No example pages in reverse. Refusing the empty key would
strand stored rows, and another meaning for an empty `end` would break the first page of every such loop. A program that copied the old recipe must
be mended too.

**Test.** `Commands.PagesInReverseDownToTheEmptyKey` follows the recipe. The server did not change, so it fails only without the new condition.
