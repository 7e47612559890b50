# Two releases share one wire version

Independent testers (models), on upgrades, ran 6feb091 beside 9efa86a. Both said "0.2.0/10", and refused each other with "the node does not offer that service". The status blamed the network, and `weir node lost` accepted a node that ran.

The greeting and many messages had changed under one number, as 0.2.0 was taken to be unreleased. The later program is now release 0.3.0 with wire version 11, so the handshake names the mismatch.

It costs a full stop for that upgrade. `test_released_folders_open_whole` and `test_a_released_dump_is_restored` now also run on what 6feb091 stored.
