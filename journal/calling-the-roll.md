# Calling the roll only for those who need it

A compute node asks all memory nodes 44 times a second only while it has Redis clients, or a proxy asks it. Otherwise it asks its three watchers.

Renewals took 4 cores and 113,000 packets a second among 60 idle nodes. They guard only bytes that the network holds on their way to a Redis port, so a node without such connections needs no roll call.
