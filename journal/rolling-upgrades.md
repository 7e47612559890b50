# Upgrading without a stop

**Status: built,** and tried on one machine. [Changing a format](../docs/formats/changing.md) has the rules that came of it. [The wire](wire-of-0.2.md) and [the stored formats](formats-of-0.2.md) have their own files.

## The problem

The handshake demands equal wire versions, and there have been ten. So every release has needed all nodes stopped, and every C++ service
relinked in the same minute. Messages are untagged fields that must fill their frame, so no message can grow either.

Stored formats make it harder than it looks, because they travel. A fence returns the range's state, catch-up copies sorted files, and a
replica stores whatever record its owner writes. An old compute node has no disk, and still parses all that the log says.

## Options

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| Restart everything at once, quickly | No mixed cluster to reason about | Every write waits for seconds, and clients are relinked together | No |
| Tagged fields, unknown ones skipped | Messages grow freely | A skipped guard or deadline is a wrong answer. A tag costs a byte and a branch for each field. | No |
| One switch for the whole cluster: a new program speaks the old wire until the upgrade is finished | One number | Every client must be replaced before the switch, and live connections must change their language | No |
| **A version for each connection, and a level for the cluster's stored data** | Clients move at their own pace. The hot path pays nothing. | Two numbers, and a rule for which one governs a byte | **Yes** |

The rule: **bytes that end at the peer follow the connection's version. Bytes that are stored or passed on follow the level.** The second
kind is log records, range states, removal marks, files, a write's outcomes (they are logged for retries), snapshot ids and feed cursors.

## Versions

- The preamble keeps its layout for good, and names the highest version. So 0.1.3 still says which version it met.
- The greeting gains the lowest and the highest version. The proofs cover the greeting, so nobody on the way can lower them.
- A connection speaks the highest version that both know. A release knows its own and the one before.
- An older node refuses a call or a field that it does not know, with a code of its own, and keeps the connection.

### How a message grows

The design had the codec follow the connection's version, and fail a call before it was sent. Building it showed a flaw: a caller encodes its first calls before it has connected, and so before it knows the version.

| Option | Against | Verdict |
| --- | --- | --- |
| Keep calls unencoded until the connection is made | Requests hold views, so each would need a deep copy and a second path | No |
| Name the version in spare bits of each frame's length | Every reader needs it passed along: parked requests, metered calls and details of errors | No |
| **Put each version's fields behind the whole message, and only if one is in use** | The marks stay for good. A message that has some is walked up to twice more when it is written. | **Yes** |

The bytes then say what they hold, so a reader needs no state, and the receiver refuses instead of the sender. A field inside a list element works too, since both sides walk the message in the same order.
Whether a type has any mark is known at compile time, so today's messages compile to what they did.

The design also said that nothing is ever left out. That would have barred a new figure in a report, which is always set and which an old planner can do without. So a field may be marked as a hint, and only hints follow the connection's version.

## Levels

The level says which stored formats may be written. It only rises.

1. A node's record in etcd names the highest level that its program knows. It registers in a transaction that compares the cluster's level, so a node
   that goes back cannot race with step 2.
2. `weir upgrade finish` raises the level in etcd, if every member knows the new one. Members that are down count too. One comparison covers the whole prefix of their keys, so it also sees a member that is new.
3. A memory node writes the level into its folders before it writes anything in a new format. An older program then refuses those folders. Owners ask it to, since it does not follow etcd.
4. An owner logs a `level` record once every attached replica has reported step 3. The design waited for every member, but one that is down would then hold the range back, and it must pass step 3 to attach anyway. Only behind that record may it use new kinds.

Safety rests on steps 3 and 4, and not on etcd. If etcd is wiped, the level is the highest that any memory node brings.

## Traps

- **An old compute node must be refused before it fences.** Otherwise it deposes a working owner, fails to parse the state, and leaves the range
  without one. So a fence names the caller's level, and a node whose folders are beyond it refuses without promising.
- **A learner or a node that returns** may still be at the old level. Its owner does not attach it until it has done step 3.
- **A split hands its level down. A join takes the higher of the two,** in the join record itself. A `level` record before it would lie among the opening records, and one behind it might not commit with it.
- **`SettledEpoch` counts the bytes of a term's opening records.** A `level` record there would mislead it, so it never goes there.
- **A new range's state began at the highest level that the program knew.** The first release with level 2 would have founded ranges that barred the way back. It now begins at 1.
- **Two writers for a format would be code kept for old programs.** So each new format is a superset of the old: the same writer gives the old bytes
  when no new feature is in use, and the level only gates the features.

## From 0.1.3

That takes a full stop, and there is no way back, since 0.2 rewrites the folders' own records at its first start. So all of 0.2's formats are
level 1, and need no gate. The first idea was to make expiry level 2, to prove the mechanism on a real change. That would have made every upgraded
cluster run one more command to get a feature, for a way back that does not exist.

## Secrets and passwords

These need no change to the wire. A file may hold two. A caller proves the first, and a node accepts either and answers with the one that matched.
The operator adds the new one as the second everywhere, then swaps them, then removes the old.

The second is marked by `also:`. A plain second line would have split the secrets that `base64` has wrapped, and made their short last line a secret of its own.

## The freeze

Golden bytes for each message would need a filled sample of each, and would miss two flags that change places. So the test derives a listing from the codec: each struct's fields with their names and types, and each enum's values.
It finds messages that it has not been told of by reading the headers. Only what is encoded by hand has golden bytes. The handshake's proofs and verdict, and the replies to verbs, have neither.

## Trials

`benchmarks/upgrade.py` upgrades a loaded cluster node by node, goes back, goes forward and finishes, under the old build's C++ client. The commit "Try a release with wire 11 and level 2" is a new program for it.
Against that, 1.47 million writes to 450 ranges had none refused, unknown or wrong, and 337,000 increments through Redis ports that restarted under them were each counted once.
The waits of that run say little, as eight processes shared three cores of a busy machine; [planned stops](planned-stops.md#many-ranges) has those.
By hand: the old program then refused both a memory node's folders and the cluster's record, and a wiped etcd got level 2 back.

The simulator's scenarios give each node a level of its own, and each of the five guards on levels fails one when it is taken out. Its random runs do not vary levels.
Still owed is a run on separate machines, with a level that really brings a format.
