# A kill leaves a draft that a test counts

`test_one_disk_without_the_other_is_refused_until_it_is_declared_replaced` failed once: after a refused start, the node's folder had one file less. By its bytes, that was the draft of `node-time`, which a running node saves again and again.
The test's kill had come between writing the draft and renaming it. Opening a folder removes drafts, since nothing ever reads one.

The tests that demand an untouched folder now leave drafts out. They compare all other files as before.
