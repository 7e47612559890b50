# Clean stops

## The problem

In 13947fe every start put every copy in quarantine, because any disk might be an old one. So with one memory node dead, a
routine restart of a second closed their ranges until the first came back. `tests/test_clean_stops.py` shows it in both
`--ack` modes: on 13947fe the ranges are still closed after 60 s.

The node itself knows that it stopped cleanly. But a copy of its disk, taken at that stop and put back a week later, knows the same.

## Options

| Option | Why not |
| --- | --- |
| Trust the file that a clean stop leaves | A stopped node is exactly what people take disk snapshots of. |
| Trust a disk whose journal reaches its mark in etcd | The mark is up to 2 s late, and is gone with a wiped etcd. Either makes an old disk look current. |
| Leave the token with the peers | The peer that holds it may be the dead one, and each range has other peers. |
| A token on the disk and in etcd, which a start uses up (chosen) | It needs etcd at the stop and at the start. A start needed it already. |

Only the last was built. Its merit is the direction in which it fails: a token that etcd loses means quarantine, as before.
To vote wrongly, etcd must go back to the very stop that the disk went back to.

## Details that matter

- **The token is the incarnation.** That is random and ends only once, so no second number is needed.
- **Every start writes the mark**, even on an empty disk and even if nothing in it changes. Otherwise a start on a blank disk would
  leave the token for the old disk to use later. The write also moves the key's revision, and all writes compare that. So a stop's write that timed out
  cannot land afterwards. `etcd_clerk_test.cc` holds such a write in a proxy, and delivers it during and after the next start.
- **A swap whose answer was lost yields no token.** The node cannot tell its own swap from another's.
- **The token is taken last**, after the replay and after the life is saved, and the file is removed only then. A start that fails for a full disk, a newer
  format or a silent etcd leaves the stop clean. Under `--ack memory` the opposite order would turn a refused start into a lost copy.
- **The stop records its life.** A start may notice a loss, save a new life and then be refused. The next one can find nothing
  new wrong, with the token still in place, and must not resume.
- **The stop tries etcd even if the last mark failed.** 13947fe skipped the last write then, to stop sooner. That would let
  an election two seconds earlier cost the node its votes.

## What it changed elsewhere

The simulator's auditor demanded that a copy hold all that was committed when its node started, before it votes. With tokens,
78 of 500 seeds failed that check and none failed another. The check described quarantine and not safety: a copy that resumes is one
that was slow for a while, and owes only what it owed before. With that change, 5,000 seeds passed, with 18,275 resumptions.

`weir local down` needed nothing, as it already stopped memory nodes before etcd. A test now holds it to that.
