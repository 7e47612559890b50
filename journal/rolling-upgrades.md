# Upgrading without a stop

**Status: designed.** Only the greeting's versions and the changing of secrets are built. [The wire](wire-of-0.2.md) and [the stored formats](formats-of-0.2.md) have their own files.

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
- A new field goes at the end of its message, marked with its version. Writing it to an older peer is allowed only while it has its default
  value. Otherwise the call fails before it is sent, and names the peer. So nothing is ever dropped in silence, and no handler checks versions.
- A new call or a new code is refused in the same way. An unknown kind that does arrive closes the connection, as it does today.

## Levels

The level says which stored formats may be written. It only rises.

1. A node's record in etcd names the highest level that its program knows. It registers in a transaction that compares the cluster's level, so a node
   that goes back cannot race with step 2.
2. `weir upgrade finish` raises the level in etcd, if every member knows the new one. Members that are down count too.
3. A memory node writes the level into its folders before it writes anything in a new format. An older program then refuses those folders.
4. An owner logs a `level` record once every member of the range has reported step 3. Only behind that record may it use new kinds.

Safety rests on steps 3 and 4, and not on etcd. If etcd is wiped, the level is the highest that any memory node brings.

## Traps

- **An old compute node must be refused before it fences.** Otherwise it deposes a working owner, fails to parse the state, and leaves the range
  without one. So a fence names the caller's level, and a replica whose log is beyond it refuses without promising.
- **A learner or a node that returns** may still be at the old level. A source gives it no file or record until it has done step 3.
- **A split hands its level down. A join takes the higher of the two,** so the lower range logs `level` first.
- **`SettledEpoch` counts the bytes of a term's opening records.** A `level` record there would mislead it, so it never goes there.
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

## The proof that is owed

Two builds that differ in wire version and in level: upgrade a loaded cluster node by node, go back, go forward and finish, with an old C++ client
running throughout. In the simulator, give each process a version and a level of its own, and change them at restarts.
