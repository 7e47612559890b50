# A review of tests that were changed

An independent reviewer (a model), who wrote none of these changes, asked two things of each: was the old test wrong, and is the new one as strict? A verdict comes from reading unless it names a run.

## Six older changes

| Commit | Change | Verdict on today's test | What the strict form needs |
| --- | --- | --- | --- |
| 9984a95 | A declared loss counts as a disk fault, which may excuse an expired feed. | Right in itself, as that disk is gone. But the check excuses any expiry once two nodes have ever had a disk fault, however far apart. | Three copies of every stretch of log. A replica that skips one must fetch it, and the status must wait for that. The check could then count only faults with no healthy moment between them. |
| 6f85883 | A purge need not end in a seed that may open snapshots. | It was too broad, and has been undone. The simulator now closes the snapshots and demands an end. | Seeds that may damage a file are still excused. The simulated planner would have to free a lost checkpoint's files. |
| 49eaf95 | Standbys may take a range 6 times in 10 s of stalls, where it was 2. | Not justified: the commit gives no reason. With 2, 3 and 6 nodes I counted 0, 0 and 3 take-overs. The bound of 2 is back for the first two. **With six nodes it is still 6.** | Standbys that stay patient for longer, or share what they have learnt. I did not trace the three. |
| 4633bdd | The auditor accepts a buried copy that missed a split. Two rules are marked `out_of_reach`. | The auditor's exception is sound: it holds only if the upper part does not count on that node. But **no test guards** `bury-applies` or `free-after-commit`. | A scenario for each. It must get past the later check of three copies, which hides both rules from the seeds. |
| ae03c6e | The check of a recovery ignored the unapplied end of a log of an older epoch. | The old check was wrong, as it failed a right recovery. The new one also ignored records that the later epoch kept. It is strict again: since 230fb51b it reads such a log up to where it parts from the latest history. | Nothing. |
| 1871443 | Sanitizer builds read 12 large values, not 140. | Acceptable. The release build still reads 140, and the fault near it was [fixed](choosing-a-replica.md). | A read's second would have to count from its last progress. |

## The changes against stalls

Their reasons are [here](bugs/tests-assume-that-no-node-stalls.md) and [here](bugs/stalls-fail-tests-of-storage-and-limits.md). No bound was raised. Tests with a long lease kill nodes but freeze none, and a kill is noticed at once, so they keep their faults.

| Test | Verdict |
| --- | --- |
| `test_old_disks.py` | **The old test was right, and the long lease hid [a bug](bugs/a-stalled-owner-misses-old-disks.md).** The lease stays, for the case that works. The other now has a test that is expected to fail. |
| `test_backup.py`, and the largest transactions in `test_admission.py` | **Looser than needed.** A problem of sanitizer builds gave all builds a long lease, which would hide a node that fences itself. The release build has the default lease again. |
| The shared block in `test_space.py` | Stricter than before. But it steps round too large sizes in the status, which are now a known issue. |
| `test_expiry.py` and those of continuous backups | The lease hides [a cut `DELRANGE`](bugs/a-fence-cuts-a-delrange-short.md), which is listed and has its own test. |
| `test_commands.py`, `test_descriptors.py` | The old ones forbade a take-over that the manual allows. As strict otherwise. |
| Flush traffic in `test_storage.py` | The bounds are the same. Splits and moves for load no longer happen in it, but they were never its subject. |
| The forwarded write in `test_fencing.py` | As strict. Every round checks the reply and the value, so playing again cannot pass over a wrong one. |
| `test_long_stops.py`, ten thousand connections | Stricter. |
| `pipelined`, the hot key, the forged value, the frozen client, TSan's leases, and the unit tests of verbs, etcd and `weir bench` | As strict. |

Five tests of open bugs were replaced when their bugs were fixed, four of them by unit tests or scenarios. I ran the five old ones once on the new program, and all passed.
No successor refused an `EXEC` by a real fence, so that one is back as `test_resent_watch.py`.

## Known issues that had no test

Four now have one that is expected to fail: a late deadline, a disputed key's `DEL`, a refill amid take-overs, and an `MGET` on a slow link. Each passed once with its trigger left out.
In 20 runs, half of them with stalls, the refill showed its bug 12 times, and the others always. The refill has since been [fixed](bugs/a-refill-starts-again-at-each-take-over.md).

## The changes for 0.4.0

Another independent reviewer (a model) read those from bec802bf to 05e14957. No check for a lost write or a wrong value became looser. Several checks of availability did.

| Test | Verdict |
| --- | --- |
| `fail_over_without_etcd` | Outdated, as two copies now need etcd. Under `--ack disk` it was **looser than needed**: a sleep of 1 s checked no read, and the two nodes no longer died together. Both are back in 0.4.1. The reads need not be of all ranges, as one may be changing hands. `--ack memory` keeps the old fault. |
| The replaced node in `test_etcd.py` | Outdated only under `--ack disk`. The old demand is back for `--ack memory`. Both have a long lease, since a take-over after a stall would wait for etcd. Each passed 20 runs. |
| The simulator's excuse for `BUSY` under wrong clocks | An excuse is needed, but this one was **too broad**. Any clock fault turned it on for good, even a jump of 1 ms. It now needs the servers' clocks to have been 2 s apart for a write, and 100 ms for a read. It has [a second reason](#the-changes-for-041) too. |
| `AKeyExpiresOnTimeWhicheverOneClockIsWrong` | Outdated for a wrong replica, whose refusal has its own test. But **one case was dropped**: a write with a wrong owner while a replica is away. The case is back, at both levels. At level 2 a slow owner did make the first key late, which is [fixed](bugs/a-late-deadline-stays.md#three-more-ways). |
| The other changes in `expiry_test.cc` and `expiry_across_ranges_test.cc` | The old ones demanded the bugs. Stricter now. |
| `FrontEnd::settled` | Sound. It waits for a state, and excuses no call. But that state [could come too soon](bugs/a-simulated-proxy-heals-too-soon.md). |
| `AWitnessMayRestartWithAnotherClock` | Outdated. The checks are the same with a second witness, and the only witness's restart has its own test. |
| Two late orders in `recoveries_test.cc`, `comparisons_test.cc`, `FencedWrites`, `test_folders.py`, `losses.py` | Only the setup changed. The first two no longer show a join beside a stopped node that is not declared lost. |
| The recovery tests that moved | Stricter: the rival must be refused, and the old check follows a merge. The partition now makes sure that the spare is known, and the other case is an expected failure. |
| `retries_test.cc`, `test_open_fence.py` | The constants follow the hour's lag. As strict. |
| `halved.js` | Stricter: it fails unless the cut happened. Cut replies are an expected failure. |
| Two old disks, from `test_open_folders.py` | It keeps etcd running, and demands that the range closes. The case without etcd must refuse the write. |
| Two wrong clocks, from `test_open_expiry.py` | It read the key before the owner had to have seen both clocks. It now reads it again afterwards, and passed 20 runs. |
| The other former open bugs, the feed's extra `expire`, the model, `rules.toml`, the module tests | As strict or stricter. |
| `test_a_new_cluster_is_not_upgrading` | It still catches a cluster that begins at level 1. Its wait stepped round [a second cause](bugs/a-new-cluster-says-that-it-is-upgrading.md) of the bug. That is fixed, and the wait is gone. |

### A stricter form that failed

I added a split to `test_without_the_third_copy_and_etcd_writes_are_refused_and_reads_go_on`. Of 20 runs, 18 passed, one refused a `GET` for 60 s, and one was stuck when I stopped it.
In both, the planner tried to move the range "to even out the lanes" a second after etcd and a memory node had died. Such a range gets no new owner, so a move that nothing called for ended its reads. That is [mostly fixed](bugs/the-planner-closes-ranges-for-reads.md).

## The last changes of 0.4.0

Another independent reviewer (a model) read these.

| Test | Verdict |
| --- | --- |
| The copied half in `test_folders.py`, and `given_up_test.cc` | Outdated. The checks are the same, and each waits a little longer. |
| The cut-off majority in `test_open_recover.py` | It once failed to show its bug, and was then marked as a race. **That was looser.** The mark is strict again, and the cluster has one lane until the cut, so that the owner stays. |
| The cut-off standby in `test_partial_links.py` | Its lease of 2 s is looser. The default lease now has a test that may fail. |
| Six scenarios of expiry that first go to level 2 | Five were outdated. The sixth stepped round a loss at level 1, which now has a scenario that is expected to fail. |

## The changes for 0.4.1

Another independent reviewer (a model) read those from 9c2500f7 to fa066861. No check for a lost write or a wrong value became looser. Two checks of availability did, and both are tighter again.

| Test | Verdict |
| --- | --- |
| The simulator's excuse for a life that lacks a witness (b3e932b5) | An excuse is needed, as that `BUSY` is [the cost of a fix](bugs/one-absent-node-stops-expiry.md). But it was **too broad**: two late starts turned it on for good, while the manual ends it with the node's return. It now ends when the cluster heals. Before that it still does not ask whether a node is away. |
| Its excuse for wrong clocks (86d12eb0) | Stricter. It still goes by the widest error of the whole run, and counts a single wrong clock. |
| The check of a recovery (230fb51b) | Stricter. |
| `fail_over_without_etcd` | Stricter in its reads and its double kill. But under `--ack disk` **one case was dropped**: service after a compute node's death while etcd is away. It is back, and the fault passed 20 runs. |
| `old_retries_size_max = 0` in `retries_test.cc` and in four seeds of five | Sound. Such small tables would otherwise forget nothing. The default has `stale_numbers_test.cc` and the other seeds. |
| `AFencesTailHoldsNoSplit`, `ATakeOverDoesWithoutTheOnlyHolderOfItsLogIfThatFreezes` | Only the setup changed, as a split now waits for its replicas. Each still asserts that the split's record is there. |
| `SilentOwner` | The old fixture wiped the marks even where a test's name said that etcd kept them. Now each of the two signs of a loss is tested alone. The old open case passes, and two narrower ones are expected to fail. |
| `recover_during_a_partition` | Stricter: the recovery must first be refused, and the old checks follow. Its open case stays strict. |
| `ExpiryCatchesUpWithAStopThoughOneNodeStaysAway`, `ARangeWhoseTimeIsAheadSaysSoAndHarmsNoLaterKey` | The old ones demanded `OK` for a life that was not kept. They now demand `BUSY`, and go on with a longer life. |
| `OpenBugThreeNodesThatStartWithWrongClocksExpireKeys`, and the new nodes at a wiped etcd | Each takes a further fault now. The old trigger has a test that must pass. |
| `test_open_refills.py` | Deleted with its bug. A scenario has the same fault, and no race. |
| A node that loses large packets, in `test_open_standbys.py` | Rewritten for what is left of the bug. The fix has a strict test of an operator's move. **No process test shows that the planner's moves stop too.** |
| The slow client's first write, from `test_open_fence.py` | It must pass now. It accepted any reply but `UNKNOWN`, and now only `OK` or `BUSY`. |
| Four open bugs that are marked as races: two of the feed's copies, two of standbys | Such a test cannot fail by keeping its promise, so it would not tell of a fix. Each showed its bug in 3 runs of 3. |
| `test_stalled_owner.py`, `test_a_new_cluster_is_not_upgrading`, `watch_test.cc`, the other changes in `expiry_test.cc` | Stricter. |
| `stays_closed_test.cc`, `stopped_clocks_test.cc`, `findings_test.cc`, the golden files, the model, `rules.toml` | As strict. |

I ran most of the new process tests 3 to 20 times while their nodes were stalled for 50 to 300 ms, and none failed. I ran none under a sanitizer.

## The changes for 0.5.0

An independent tester (a model) read those from c9de6509 on; [its check](independent-check-of-0.5.md) names the last commit. Most follow from a rule that was replaced.
One test was turned round, and that hid a loss. It is back.

| Test | Verdict |
| --- | --- |
| `ANodeThatStartsBringsItsRecoveryToAnEmptyEtcdAtOnce` (102ff812) | **The old test guarded something real.** Its successor demanded that a survivor wait beside a restored etcd, and the given-up nodes then served old data. Since 8547b3d3 the survivor brings its recovery again, and a process test starts either side first. |
| Merges of histories, withdrawn addresses, voided tokens, the clock in a leap | Gone with their rules. The successors demand a refusal, which is stricter. |
| Two late orders "silent twice", and the ranges that waited for the one below | Gone, as the silent nodes can no longer return. No test has a late order beside nodes that joined after its plan. By reading, the process that holds such an order hears of the later recovery or ends. |
| Nodes that come back amid a recovery are spared | Outdated: they are now refused. One that returns before the recovery begins is still spared, and has a test. |
| A drain and `weir node lost` beside the last copy of keys without a range (`test_last_copies.py`) | **Dropped.** A recovery can no longer leave that state. An earlier release's can, and no process test shows those two messages now. |
| `SilentOwner`, the checkpoints without receipts, the two old data folders | Stricter. The open cases must now stay closed. The unlimited wait for an owner is gone, and its replacement [had a hole](independent-check-of-0.5.md#what-was-found) that none of them showed. |
| Tests that now run `weir recover --trust-disks` | Needed. `up_on_trust` vouches whenever the status asks, so it would hide a needless demand. `test_upgrade.py` forbids one for releases from 0.3.0 on. |
| `FencedWrites`, `GivenUpWrite`, `sessions_test.cc`, `deadlines_test.cc` | They tested extensions, and [cannot hold](where-no-fix-exists.md#reads-beside-a-write-in-doubt). `OverdueCommits` is stricter: it also shows which reads must not wait. |
| The order that a fenced write must keep, in the simulator and in `tests/recorded` | It follows the new promise. It is looser for other keys of the group, and for a late write that nobody overtook. It is stricter in that reads count. The recorded check counts only `GET` and `MGET` as such reads, so **it could not have found the stale party of a snapshot**. |
| Large deletes, from `test_open_long_turns.py` | **Looser.** Three clients sent them at once, and now send them in turn. Such commands on the same keys may refuse each other. |
| A proxy on a full link, the cut `DELRANGE`, the writer of full packets | Former open bugs that must now pass. |
| The resends, from `test_open_resends.py` and `test_open_clients.py` | They now ask what a guarded user is promised, and nothing of other users. That follows [the limit](where-no-fix-exists.md#clients-that-resend). The examples no longer use `WATCH`, so only the recorded test tries it under faults. |
| `NorOneThatIsAheadByMoreThanTheFaultHasLasted` | **Looser,** as the rule is: errors of 45 s and 4 min, where they were 30 s and 2 min. Two clocks that restart wrong now gain a second in each second, and 0.4.1 let them gain nothing. That is within the stated bound. |
| `ClocksThatLeapTogether…`, `TwoNodesThatStartWithWrongClocks…` | Looser for service: a short life gets `BUSY` after a leap back, and for a while after the mend. No check of a key's life changed. |
| The other scenarios of expiry, and the simulator's excuses for clocks | Stricter. Several demanded `BUSY`, and now demand the life. One wrong clock no longer excuses a refusal once all nodes are up. |
| `TwoCopiesThatDifferRefuseJustThatKey…` | It waits 8 s where it waited 6. Its author traced a dispute at 7.2 s, so the old bound held only by the seed's phase. |
| The password, the feed's copies, the undone base, the gap before a base of version 1 | As strict or stricter. |
| Three tests of `test_fencing.py` that repeat their trial (4f3d9f3b) | They fail on 0.4.1, where I ran them once. But they were **looser than needed**: one success in 60 s passed, whatever the other trials got. A trial should be repeated only a few times, and only after a lost lease. |
| The long lease in `test_redis_clients.py` (4f3d9f3b) | **Looser than needed** for the release build. It hides the `BUSY` that connections which share keys can now get by default. No check of a value changed. |

A second checker (a model) read the changes that followed. It found no check of a value loosened.

| Change | Verdict |
| --- | --- |
| The three trials of `test_fencing.py`, and the long lease above (46a18497) | Stricter again. A trial is repeated only after a lost lease, and at most four times outside the sanitizers. Its other reply then goes unchecked. The release build has the default lease back. |
| The large delete (365d6331) | **Looser.** It freezes a proxy, and no longer a compute node. |
| An overtaken write in a healed simulated cluster (a15242ad) | **Looser than 0.4.1.** Half a lease matches the manual, but nothing checks that another connection used the key. |
| One wrong clock after two starts (7f4b1853) | No looser than 0.4.1, but **looser than needed**. Any two other nodes' starts excuse refusals for the rest of the run. It also narrows the manual's promise. |
