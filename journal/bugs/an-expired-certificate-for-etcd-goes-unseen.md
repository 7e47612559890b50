# An expired certificate for etcd went unseen

**Found by** an independent tester (a model), on deployment.

**How it showed.** The certificate that all nodes show to etcd expired. No node was in touch with etcd, none could restart, and there was no
planner. The status said `Healthy` with no problem, and the only expiry metric said 365 days.

**Cause.** The gauge was set only for a node's own certificate. The status did not look for nodes that answer but hold no lease in etcd.

**Fix.** The gauge has a label for each certificate file and CA file. The status names the nodes that run without a lease. It reads etcd a
second time before it does, as a node may have started during the survey.

**Cost.** The metric has a new label, `flag`. A CA file is reported by its last authority to expire, so that an old one left in it raises no alert.

**Tests.** `test_the_expiry_of_every_file_is_a_metric` and `test_a_node_whose_certificate_etcd_rejects_is_named` in `tests/test_security.py`. Both fail without the fix.
