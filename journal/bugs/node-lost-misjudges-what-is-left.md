# `weir node lost` misjudges what a range waits for

**Found by** a model tester, in two ways.

**How it showed.** After etcd and one memory node were gone, it advised `weir recover --accept-loss`, although vouching for the disks reopened the range whole. After a power cut from which a copy's node and the witness did not return, it failed after 20 s with "no progress".

**Cause.** The command sorts ranges apart from the status, and lacked two of the status's cases.

**Fix.** It names `--trust-disks` where that is enough, and the witnesses for which a range waits.

**Tests.** `test_declaring_a_node_lost_advises_no_loss_where_vouching_is_enough` and `test_a_copys_node_is_declared_lost_while_the_witness_is_down_too`.
