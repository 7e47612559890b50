# A program built against 0.1.0 crashed on the new library

**Found by** an independent tester (a model), on upgrades, before any release had the fault.

**How it showed.** The manual's sample ended with `std::bad_alloc` in `Client::Create`, after the library had been replaced.

**Cause.** `ClientOptions` had gained a field for the cluster's id. The caller lays that struct out, so the library read past its end.

**Fix.** The struct is as it was, and an overload of `Create` takes the id.

**Cost.** None.

**Test.** `src/client/interface_test.cc` pinned the sizes that 0.1.0's headers give the public structs, and the places of the virtual functions.
Release 0.2.0 changes the structs under a new library name, `libweir.so.0.2`, so the loader refuses an old program. The test went with 0.1.
