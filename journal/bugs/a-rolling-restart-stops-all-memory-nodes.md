# The manual's rolling restart stops all memory nodes

An independent tester (a model), on upgrades, followed the manual with journals of 750 MiB: `SIGTERM`, start the node, and go on once `weir status --wait` succeeds.
Every command succeeded, and then all three memory nodes exited and stayed down.

A stopping memory node flushed for up to a minute with its port open. So `weir local start` said that it was already running, and the status that the next could be stopped.

It now closes its port first, as a compute node does, and serves only the connections that it has. I considered a flag in its inventory, but then each tool would have had to learn of it.
It costs an owner that connects during that minute its third copy.

`test_a_node_that_flushes_before_its_stop_does_not_count_as_up` shows it.
