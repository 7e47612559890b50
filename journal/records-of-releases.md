# Each release's formats are on record

**The repository keeps what each release sends and stores, and tests compare today's code with those records.**

## The problem

`golden_wire.txt` made every change to the wire visible, but the way to mend its test was to record it anew. Nothing knew which of its lines had been released. So [two builds came to speak differently under one version](bugs/two-builds-under-one-version.md), with all tests green. The golden samples of stored formats show only that new code reads old bytes, and not that it writes none too early.

## Options

| Option | Verdict |
| --- | --- |
| Compare with git's history | A source archive has none, and no commit says that it is a release. |
| Build the last release in CI, and roll a cluster | It sees changed meanings too, but costs a second build in each run, and sees only the messages that its load sends. It stays a manual step. |
| Fail only if the numbers are equal and the formats differ | Raising the numbers would pass with every new field still marked 14. The first commit of 0.6.0 was just that. |
| **A record for each release, and rules for what may be added** | Built. It takes 0.1 s. |

The wire's record was a sorted set of fields, and so missed a change of order among one version's fields. It now has a line for that. The records of 0.4.1 and 0.5.0 are their own `golden_wire.txt` with those lines added, which today's `schema.h` made from their sources. Their lists of stored formats came from their sources and libraries likewise.

## Would it have caught b088940c?

That commit's formats were listed in the same way, and compared with the record of 0.5.0, whose numbers it has.

| | Lines that it adds | Lines that it lacks |
| --- | --- | --- |
| Wire | 61 | 7 |
| Stored at level 3 | 24 | 0 |

With its wire in place of today's, `Releases.TodaysWireSuitsEachOfThem` fails under version 15 too, on the fields that are marked 14.

## What it does not see

A changed meaning, a struct that nobody has listed, and code that forgets to ask for the level. The few structs that are private to a source file have only their golden samples.

The lists showed two things that 0.5.0 stores at level 2 although 0.4.1 lacks them: `node-evidence`, which that ignores, and a doubt in the record of a clean stop, which it takes for a damaged record of one. `node-time` is a third, and [was not harmless](bugs/a-second-upgrade-keeps-expired-keys.md).
