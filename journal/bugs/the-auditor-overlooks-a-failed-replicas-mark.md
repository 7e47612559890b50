# The auditor overlooked the mark of a replica that had just failed

**Found by** 7 of the simulator's 13,334 seeds, with "two old disks would let the stale log be adopted". The product was right, and the check was wrong.

**Cause.** A write was on two members, and the owner asked both for marks. One of them went out of service, by a disk failure, before etcd had taken its mark. etcd took it all the same, and the write committed.
The auditor credited a mark with what the replica held when etcd answered. It cannot look into a failed replica, so it credited nothing, and counted one mark where etcd had two.

| Seed | Mark asked for, in ms | Replica fails | etcd takes it | The mark covers | Committed |
| --- | --- | --- | --- | --- | --- |
| 2750 | 37.7 | 42.3 | 45.3 | 60110 | 60110 |
| 3208 | 11150.4 | 11151.55 | 11151.60 | 18953 | 18953 |
| 5084 | 20.8 | 21.2 | 21.6 | 1318 | 1318 |
| 5311 | 816.9 | 818.5 | 818.7 | 123459 | 123459 |

Such a mark is good. It is the journal's durable end as of the call or later, and the owner asks only for what is durable already. A start on a disk with less notices its loss, whatever became of the replica meanwhile.

**Fix.** The auditor credits a mark with what the replica held at the call, as `wire::LeaveMark` promises, and still only once etcd has taken it. That is stricter for a healthy replica, which used to be credited with records that arrived after the call.

**Tests.** `TwoOldDisksAreNoticedIfOneFailedWhileItsMarkWasUnderWay` plays the sequence, and then puts both disks back. The range stays closed. With only the auditor changed, all seven seeds pass.
