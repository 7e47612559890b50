# Where no fix exists

The design of 0.5.0 argued that some losses and wrong answers cannot be ended. A row may move from the known issues to the manual's fault model only once its argument has been checked.
An independent tester (a model), who wrote none of the arguments and none of the code, checked each against 0.4.1 and tried to find a fix. A verdict comes from reading unless it names a run.

Each argument has the same form. It gives a second run that the nodes cannot tell from the faulty one, and in which Weir has promised to serve. So each holds only while that promise stands, and only if nothing that answers can tell the runs apart.
Every argument held at its core. Four were stated too widely, and a fix exists for the excess.

## Nodes that were given up still run

**Confirmed** if all of these hold.

- The operator declares lost a compute node and two copies of a range, although they still run.
- That compute node reaches most of the memory nodes that it knows.
- It reaches neither etcd nor any node that knows of the recovery.

It then sees what it would if etcd and all other nodes had died, and Weir promises reads in that case. If it reaches all three copies, it acknowledges writes too.

**Too wide:** a compute node that answers the command, but has no etcd. The command can tell it of the recovery, or refuse.

Given-up nodes may also start again when nothing knows of the recovery. That is **confirmed** only if the cluster's record in etcd is from before the recovery, and no survivor or compute node that knows better answers.
Such a record comes from a restore of etcd, or from founding the cluster anew on a given-up folder.

## Disks and etcd go back to one moment

**Confirmed** if all of these hold.

- etcd's own folder is put back, as from a snapshot of its machine.
- No memory node that answers has a later disk.
- No process that answers has seen the later etcd, and the last owner is dead or silent.

Every byte that can be read is then as after a power cut at that moment, and the range must open after a power cut.

**Too wide,** in two ways.

A compute node that runs throughout sees the marks go back. The design would have deleted that comparison, and so lost a write that 0.4.1 keeps.

A restore by etcd's own tool is visible even with no survivor, since it begins a new Raft log. One run on etcd 3.4.23 showed this:

| etcd | Revision | Raft index |
| --- | --- | --- |
| Before | 41 | 44 |
| After a kill and a start | 41 | 46 |
| After `etcdctl snapshot restore` | 41 | 4 |

Each revision takes a Raft entry, so the index less the revision never falls in one etcd's life. A mark that stored this difference would show most restores. It would miss a second restore of a quiet etcd.

## Three disks lose what no mark covers

**Confirmed** if the last owner is dead too, or is silent for longer than a take-over waits for it. The three disks were the only record of those writes. A mark for every write would add a fourth record, and so only move the bound to four faults.

## Old folders of 0.1.0

**Confirmed.** That release stored no receipts, and its marks have no token. So an old data folder equals that of an idle node, and Weir can only ask the operator.

## Three machines pause with their clocks

**Confirmed** if one pause stops the monotonic clocks of a port or owner and of two memory nodes, and every other node whose clock it reads is silent or over 10 ms later.
The paused node then sees what it would if the others had died and nobody had paused.

The argument needed three corrections.

| The argument said | But |
| --- | --- |
| Nobody who answers saw the pause. | An owner that was not paused did. Its clock shows the jump to a port that had read it before. |
| The write must be applied. | A write that the port had already read could be refused, if its key was used since its birth and a watcher is silent. Then every hot key would get `BUSY` while any memory node is away, and a write that was still unread would land all the same. That is a bad trade, not an impossibility. |
| It takes three machines. | A stop of one machine's clock for under 60 ms goes unnoticed too, as it looks like a slow answer. A client must then wait that much longer than 100 ms. |

A second reader (a model) checked this against 0.5.0, and moved the row to the fault model. Whatever set of nodes a port must be content with, a pause of just those looks like the death of the rest, and a range is served with two memory nodes.
So more witnesses or a longer wait only move the bound. The first correction would help only a port that has read that owner's clock before, and never the ranges that the paused node owns. The wall clock is no witness, as it stands still too until NTP steps it.

## Held writes beside two silent memory nodes

No rule both refuses every write that a partition with two memory nodes has held, and refuses none for two that stall. [The entry on missed copies](missed-copies.md#two-promises-that-exclude-each-other) has the two runs. Two other readers (models) have checked it. Weir refuses such writes, so this costs no right answer.

## A transaction of which a recovery loses one share

[Its entry](cut-transactions.md#what-no-fix-can-reach) has the argument. A second reader (a model) has checked it.

## A clone that is not declared

[The entry on histories](histories.md#what-is-left) has the two runs. Nobody else has checked that argument either.

## A write is delayed before Weir reads it

**Confirmed** for bytes that reach the port's socket late, while the port counts no silence. They equal those of a pipelined write that was just sent. [The earlier review](bugs/an-abandoned-write-lands-late.md#review) has the ways out that fail.

**Too wide:** time that the bytes spend in the port's own socket or buffer. The port knows when it last found the socket empty, and when it chose not to read. The design counted a write's age from the read, which leaves two holes.

- A stall of 80 ms is no silence. A write that is sent at its start would be due at 170 ms, but its client may write again at 100 ms.
- A port stops reading a connection that has too much under way, or whose command blocks.

## Clients that resend

**Confirmed.** A resent command has the bytes of one that is meant twice, and a new connection shows nothing of the old one's `WATCH` or `MULTI`.

The design's remedy was too weak, though. It asked only that every write have a condition. A resend passes `XX`, `IFNE`, and an `EXEC NX` whose transaction never writes that key.
A condition stops a resend only if the write itself makes it false. Even that fails once the receipt has been deleted, or the compared value has returned.

## Clocks that are wrong alike

**Confirmed** if most of a range's replicas have wall clocks that are wrong in the same way. A leap that spoils them looks like one that mends them, so a node can only limit how fast it follows, or ask the operator.

The bound on early expiry does not cover a time that the operator accepts, nor nodes that have no saved time, as in a new cluster.

## A gap before a backup's base of version 1

**Confirmed,** for a hole directly before such a base. The base names no earlier point. So a folder whose feed had a gap equals one whose last files of changes were removed, and `--verify` can only say that it cannot tell.

## Reads beside a write in doubt

The rule for late writes makes a read wait while it covers an overdue write that is logged and not yet committed. Three tests demanded that such a read go on while the write's sender kept its lease.

**Confirmed:** they cannot hold. A logged write cannot be withdrawn, and while the connection is open nobody knows whether its client has given up. So the read must wait, or the write could land after a read that missed it.
