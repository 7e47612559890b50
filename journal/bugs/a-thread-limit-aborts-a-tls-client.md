# At its limit of threads, a TLS client aborted its program

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** With room for no thread, `Drain` threw. With room for one, the program got SIGABRT.

**Cause.** A loop starts its threads for handshakes at their first use, and nothing caught a failure. The half-built pool then destroyed a running thread. Nodes and proxies have the same code.

**Fix.** A pool that cannot start all its threads joins those that it has. A loop without a pool does that step of the handshake itself.

**Cost.** While a process is at its limit, handshakes hold up their loop. That was not measured.

**Test.** `test_the_cpp_client_secures_its_connections_at_its_limit_of_threads`.
