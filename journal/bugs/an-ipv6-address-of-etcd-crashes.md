# An etcd at an IPv6 address could not be reached, and under TLS every command crashed

**Found by** an independent tester (a model), on deployment.

**How it showed.** With `http://[fd00::a]:2379`, Weir said that nothing listened there. With `https://`, nodes and `weir status` died of SIGSEGV. `[::1]` worked. A node's metrics page had the same fault.

**Cause.** We gave cpp-httplib 0.11 the whole URL, and its pattern allows only digits between the brackets. It then makes a plain client with the URL as the host's name, which has no TLS context for us to set up.

**Fix.** `HttpClient` splits the URL itself, and makes the library's plain or TLS client from the host and the port.

**Test.** `src/control/etcd/http_client_test.cc` uses `[::ffff:7f00:1]`, which has letters and needs no address to be set up. Without the fix, one test got no page and the other crashed.
