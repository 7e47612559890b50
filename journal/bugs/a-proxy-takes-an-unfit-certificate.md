# A proxy took in an unfit certificate

**Found by** an independent tester (a model), on an operator's routines.

**How it showed.** A proxy's certificate was renewed with one that allowed only `serverAuth`. It served on until the nodes were restarted, and then answered every write with `BUSY`.

**Cause.** Only a node checked its own certificate, and not the one for etcd.

**Fix.** Every certificate is checked for the uses that it will have. A proxy or client may have an authority that its own CA file lacks, so the node's whole check would refuse sound setups. Instead a proxy's renewal must have no fault that the old certificate had not.

The first attempt held the certificate for etcd to that rule too. Two tests failed, and showed that etcd may trust a new authority of which the node knows nothing. So a certificate that only calls is checked for its use and its dates alone.

**Cost.** A proxy's renewal from a new authority is refused until that is in the CA file, or the process is restarted. A proxy's host names are not checked, as it does not know them.

**Test.** `ChangedFiles.AProxyTakesNoCertificateThatIsWorseThanItsLast`.
