# A manual for a newcomer

## The problem

A review of 0.4.1 found the manual accurate but hard to read: 62,000 compressed words in a private vocabulary. Through the redesign of 0.5.0 it grew to 102,000, by `wc -w`, which also counts the bars of tables.
Each fix had added a sentence or a row where it fitted, and nobody had read a page from its start. The changelog alone had 10,700 words, most of them one line for each bug.

## What was done

| Choice | Why | The other option |
| --- | --- | --- |
| Pages by what the reader does. Transactions, time-outs, recovery, etcd and the simulator got their own. | A fifth of the page on commands was the rule for late writes, and half of the page on failures was recovery, which few readers ever need. | Keeping the pages would have spared every link. A script mended those instead. |
| Promises without their tests, which moved to the page on testing | A user asks what holds, and a developer asks what checks it. | |
| One list of known issues, by harm | There were four lists, by how an issue was found. So lost data stood below slow scans. | |
| The changelog keeps every upgrade step, and one line for each kind of fix | `bugs/` has the rest. | |
| Tuning constants are left out unless a user can observe them | They were the quickest to go stale. The code has them, with their reasons. | |

Plain sentences are longer than the compressed ones, so the whole shrank by only about a tenth. The formats, a sixth of it, are specifications and were hardly changed.

## Words with several meanings

| Word | Meant | Now |
| --- | --- | --- |
| fence | A copy's promise to a new owner, and the end of a Redis port's lease | The first. A lease **lapses**. |
| witness | A memory node that notes commits, and a node whose clock shows a pause | The first. The others are **watchers**. |
| mark | Ten things | Only **journal mark** and **removal mark**, and never alone outside the formats |
| copy, replica | One thing | **Copy**, except in the names of code and metrics |
| journal | A node's write-ahead files, and this folder | This folder is the **design journal**. |

The code still has the old names: `client::Witnesses`, `weir_lease_fences_total`, and several structs named `Mark`.

## Counting the machinery

The aim for 0.5.0 was half of the detectors, throttles and clocks of 0.4.1. **It was missed.** [The architecture](../docs/architecture.md#detectors-throttles-and-clocks) lists what there is.

| Kind | 0.4.1, by the review | 0.5.0, counted alike | Change | With those that the review left out |
| --- | --- | --- | --- | --- |
| Detectors | 15 | 17 | `WitnessKeeper` and `Receipts` are new. | 22 |
| Throttles | 17 | 19 | `Throttle` is gone, and `LoadLimit` has replaced `LoadWindow`. `Intake`, `LimitWatch` and `MoveBudget` are new. | 20 |
| Clocks | 8 | 8 | None | 8 |

The review left out `Lateness`, `StartWatch`, `Repairs`, `Reach`, `io::Waits` and `HandshakeTriage`, which 0.4.1 had too.
The redesign did merge mechanisms, such as the echoes into the renewals and `PauseGate` into `KeyUses`, but each detector's class kept a job.
