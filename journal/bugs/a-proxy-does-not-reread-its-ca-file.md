# A proxy without a certificate did not report a broken CA file

**Found by** an independent tester (a model), on clients.

**How it showed.** Its CA file was cut short. After 15 s there was no line in the log, and `weir_refused_files` was 0.

**Cause.** TLS files were looked at only in a handshake, and such a proxy makes none while its connections last.

**Fix.** The thread that rereads secrets and users looks at them too.

**Cost.** Three `stat` calls a second.

**Test.** `test_a_proxy_without_a_certificate_reports_a_broken_ca_file` in `tests/test_users.py`.
