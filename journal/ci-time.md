# How long CI takes

There were two rounds of work: from over an hour to 34 minutes, and, when new tests had made that 55 again, [the second](#the-second-round).

## The problem

`.ci/run` took 62 to 76 minutes on 32 cores, of the 90 that it may take, and every new test added to that. It printed no
times, so the first job was to find where they went.

All figures below are from that machine while other work kept its load average between 20 and 120. Wall times are
therefore too long, and even processor times are somewhat high. They show the proportions.

| Work | Processor time | Time if done in turn, as it was |
| --- | --- | --- |
| Process tests, release build | 2,300 s | 1,283 s; the longest test 99 s |
| Process tests, TSan | 13,000 s | 4,460 s; the longest test 744 s |
| C++ tests, release build | 100 s | The longest module 42 s |
| C++ tests, TSan | 740 s | The longest module 355 s; the longest test 70 s |
| Compiling with ASan and UBSan | 5,400 s | Already on all cores |
| clang-tidy | 10 to 33 s for each of about 400 files (three were timed) | Already on all cores |

So most of the hour was pytest running one test at a time.

## What was done

**pytest-xdist, with a worker for every four cores.** Eight workers ran the release build's tests in 173 s instead of 1,283.
Six ran TSan's in 846 s instead of 4,460. A worker kept 1.6 cores busy on average, and 2.6 under TSan, so more workers
would leave no core idle for a node that has 15 ms to renew its lease. They would gain little anyway, as the longest test is
already more than half of the whole. Two cores get one worker, which is the old behaviour.

**The order of the tests.** xdist deals each worker two tests at the start. With the long ones simply first, the longest had
another recorded test queued behind it, and the TSan run ended 100 s after it. So each of the first long tests is followed
by a short one. Tests that share a module's fixture stay in one worker, which `conftest.py` finds out from the fixtures, so
nobody has to remember a mark. A file of measured durations would order the tests better, but would go stale.

**Three recorded tests at a time under a sanitizer.** The average above misled. A recorded test's cluster takes about six cores under TSan, and the
order put eight of them first. In the first whole run, which took 36 minutes, seven of those ran out of time at a load average of 70: scans across ranges
got `BUSY`, and copies did not catch up. One of them, run again without the others, passed in 116 s. They now form three groups, each of which one worker runs in turn.

**One ctest entry for each C++ test.** Under TSan the `control` and `store` modules ran for five or six minutes, and all others had
ended after two. ctest now finds as many tests as the programs list (835 of 835). Fixed shards would also have worked, but a
failure would name a shard, not a test. Tests of etcd used to find a port by opening and closing one, which a test beside them
could then take. Each process now uses a loopback address of its own.

## The result

One run in a fresh clone of ea61729, with a sweep of the simulator on all cores beside most of the first two parts:

| Part | Time |
| --- | --- |
| `test` | 8:30 |
| `lint` | 6:41 |
| `simulator` | 0:54 |
| `models` | 3:37 |

A whole run at 1916f35, with a warm compiler cache and other builds and clusters beside it, took 34 minutes: `test` 400 s, `lint` 233, `simulator` 60, `models` 201, `address` 644 and `thread` 494.

## What was not done

| Option | Gain | Why not |
| --- | --- | --- |
| Compiling and clang-tidy at low priority beside the tests | At most clang-tidy's four minutes, by estimate | The tests use half the machine already. Priority does not share out the disk or the memory's bandwidth, and one false failure costs a whole run. |
| Both sanitizers' tests side by side, as before | Little | One of them now fills the machine. In turn, they need no background jobs and print as they go. |
| A precompiled header | Three files took 2.3, 4.5 and 21.7 s without, and 1.4, 1.9 and 21.2 s with: about a minute in all | It hides missing includes, clang-tidy cannot read GCC's, and the modules have five sets of flags. |
| Leaving the simulator and the fuzz targets out of the TSan build | 100 s of one core in the tests | Too small to be worth a special case. |
| Running the tests that use no program only once | Seconds | The same. |
| Clusters on tmpfs | Not measured. A run writes 23 to 39 GiB. | It would no longer test direct and asynchronous reads on a real file system. |

## Wrong guesses

- "The process tests mostly wait" was written in the script, and is false. They wait in turn, but their clusters are busy.
- Ports were expected to collide between workers. They did not: a listening socket already reserved each block across processes.
  There were only too few blocks for several runs at once, so a test now waits for one.
- Tests were expected to time out under load. At a load average of 120, 406 of 407 passed under TSan. The one failure was a race in the
  test's own code, which flipped a bit in a file that the node had just shortened in order to remove it.

## The second round

CI had grown back to 55 minutes on 32 idle cores, and its late failures had cost more finished work than any bug. The aim was 25 minutes from a fresh clone,
with no fault test dropped or loosened.

### Where the time goes

Each test now reports its wall and CPU time. A node is no child of its test, so the test reads the node's time from `/proc` before it stops it. Nodes that a whole file shares are missed.
These figures are from a run at e5b0d79, which had the changes below, while other work kept the load average between 60 and 180. Wall times are too long for that reason.

| Suite | CPU of all 646 process tests | Of which the ten recorded tests | Sum of wall times | Of which recorded | The longest |
| --- | --- | --- | --- | --- | --- |
| TSan | 9,716 s | 7,743 s | 5,287 s | 2,396 s | 596 s |
| ASan and UBSan | 4,856 s | 3,346 s | 3,925 s | 1,259 s | 254 s |
| Release | 2,328 s | Not summed | 3,114 s | Not summed | 145 s |

The builds took 1,570 s of CPU for TSan, 2,860 s for ASan, and 3,930 s for the release build with the simulator's sweep.

So there are two kinds of test. A recorded test keeps about three cores busy. An ordinary one uses two thirds of a core, even under TSan, and mostly waits.
Eight workers in one suite at a time therefore left most of the machine idle for most of the run.

### What each change gains

| Change | By itself |
| --- | --- |
| Clang 19 instead of GCC 12 for TSan | Seven sample tests took 122 s of CPU instead of 165. Building `weir` took 1,007 s instead of 1,101. |
| Precompiled headers in the sanitizer builds | Building `weir` under TSan took 672 s instead of 1,007, and everything 1,231 s. Everything under ASan took 1,921 s; GCC's 5,400 s above was measured under other load. |
| Cores of its own for each test, from one pool for all suites | No CPU. Up to 16 tests run at once instead of 8. TSan's process tests took 708 s on the loaded machine. |
| Builds, lint, models and the simulator at idle priority beside the tests | No CPU. About 12,000 s of it can go to cores that waiting tests hold. |
| ctest beside pytest | No CPU. The longest tests start two minutes sooner under TSan. |

Linking with lld was not timed by itself.

The pool is a lock file for each core. Only one process gathers cores at a time, so a test that needs six is not starved by those that need two.
Linux shares a core out among sessions before it looks at priorities, and each node has a session of its own. So each pytest worker starts one too,
or the clients of all tests together would weigh as much as one node.

The price of idle priority is that the builds crawl on a machine that other work fills. In the loaded run, ASan's build took 16 minutes.

Clang 18 changed how it names some templates, and then cannot link Debian's Abseil. `-fclang-abi-compat=17` mends that. Its sanitizer runtime is linked statically, so a test that
looked for it with `ldd` had to change.

### A whole run

caf5313 passed in 1,653 s from a fresh clone with no compiler cache, while other tests and builds kept up to eight cores busy.

| Part | Ended after | Took, s |
| --- | --- | --- |
| TSan's build, then its tests | 1:16, 13:16 | 66, 720 |
| ASan's build, then its tests | 9:01, 17:07 | 464, 486 |
| The simulator, with its build | 16:18 | 437 |
| The release build, then its tests | 17:36, 22:27 | 78, 290 |
| Lint | 24:49 | 432 |
| The models | 27:32 | 163 |

The chain of batch work set the time, and not the longest test. The models ended it on a nearly idle machine, with 670 s of CPU in 163 s. They now run beside lint.

The next run, at 875f1d2, took 1,175 s beside one build on two cores. It failed, and lacked the models: they were started through a shell function, which `env` cannot run.

### What lost

| Option | Gain | Why not |
| --- | --- | --- |
| clang-tidy 22, which skips the libraries' headers | All files took 1,304 s of CPU. Version 19 takes roughly four times that, by a sample of 15 files. | With GCC 12's headers it calls every moved parameter a needless copy, and two more checks raised many new complaints. Checks would have to go, and lint only fills idle cores. That was [a wrong diagnosis](#clang-tidy-22-after-all). |
| Dropping clang-tidy's slowest checks | The dearest is 14% of the checks' time, and the next five about 5% each | No few checks dominate. The cost is walking the libraries' headers. |
| clang-tidy on changed files only | Up to all of its time | A fresh clone has no base but one that is recorded by hand, and a change to a common header needs the whole run to fit anyway. |
| Unity builds, also for clang-tidy | Not measured | Two files with a private helper of one name would break only in CI. The analyzer and some checks look only at the main file. |
| Tests of flags, help and messages out of TSan | `test_settings`, `test_slips` and `test_local` together take 39 s of CPU there | Nothing to gain. The guess had been 4,000 s. |

### Tests that had failed whole runs

- `test_limits` counted refusals once its clients had sent everything, though the node might not have read it yet. It now waits for the same count. This cause was inferred, not reproduced.
- `test_space` asked for the size of a file that had just been deleted. It now takes a new listing.
- `test_storage` once saw a compute node grow by 55 MB against a limit of 50. Pausing one memory node for 50 to 150 ms at a time gave 46 to 54 MB, and 2 to 8 MB two seconds later.
  An owner keeps up to 32 MiB of log for a slow replica, by design. One long pause did not reproduce it. The first mend added 32 MiB to the limit and demanded less
  once the node had settled, but a review found that looser. The limit is as it was, and the load now waits whenever a replica is 4 MiB behind. With pauses of up to 500 ms, growth was 13 to 21 MB.
  The gauge of lag could not serve for that, as it is a second old.
- `FlawTest` missed a flaw in 9 of 45 runs that were stopped for 400 ms. All operations are then in flight together, so an old value is a right answer.
  The first mend repeated a stalled run, which is rerunning until it passes. Holding the fake client in `Poll` left 4 failures, because the generator issues 2,048 operations between polls.
  The test now runs a closed loop of 16 operations a thread, until it has made as many lookups as before. It has no read-back to help it. None of the same 45 failed, nor any of 900 without a stop.
- One worker had spun for 27 minutes, probably in pytest's diff, which is complete when `CI` is set. Values of over 5,000 characters are no longer diffed, and every test has a time limit.

## A short loop

A change had no check between its own tests and the whole half hour. `scripts/check` fills that gap.

| Question | Choice | Why |
| --- | --- | --- |
| Which modules' tests? | Those whose program was linked since it last passed | The build already knows what depends on what. A table of files and tests would go stale. |
| Precompiled headers? | No | They hide a missing include. While 0.5.0 was written, one that they hid broke GCC's build of main. |
| Which files to lint? | The changed ones, and a header with the source file of its name | Every user of a common header would take as long as the whole run. |

The first run, with an empty cache and all modules' tests, took 429 s and 6,460 s of CPU, with 24 jobs at idle priority on a machine that other work filled.
The aim is five minutes on eight cores for a later run. That has not been measured.

## clang-tidy 22 after all

By 0.5.0 a whole run took 39 minutes, and clang-tidy 19 had grown to 16,500 s of CPU, a third of it all. A second try of version 22 gave the same 561 needless copies as before.
Three lines among them said that `sanitizer/asan_interface.h` was not found. After that error Clang goes on with a broken tree, and the checks report what they see in it.
With `libclang-rt-22-dev` installed, those complaints and about 45 others were gone, and one was left.

So lint now uses version 22, with every check that it ran before. Six checks that have joined `bugprone-*` since are off. They object to static counters, fixed seeds in tests, enums without a zero and the like.

## With transactions and compression

CI had grown to about 50 minutes again. Under TSan the process tests took 26,500 to 28,800 s of CPU, against 15,200 before, and the recorded tests had nearly all of the increase.

- **`test_overloads` took 760 s in place of 150.** It fills disks with values of dots, which the files now compress to nothing. It uses random values now.
- **The other recorded tests took 1.2 to 2 times as long.** Their clients now also write across groups, and a fault lasts until all groups have been written. That cause is inferred.
- **`test_crashes` once took 18 of its 20 minutes under ASan,** on four cores that its nodes filled. The recorded tests now get six there, as under TSan.

Nothing else was done about the length. By estimate, compiling the tests without optimization would save two minutes.

## Caches, and cores for the batch work

**The problem.** A whole run took 55 minutes, and what failed for certain showed last: GCC came third and lint after it. Idle priority did not protect the tests, since Linux shares a core out by session first, and it starved the builds: ASan's took 23 minutes behind TSan's tests.

| Change | Why |
| --- | --- |
| ccache in every build, keyed by paths relative to the checkout | A rehearsal and the run after it are different clones of the same files. |
| `scripts/tidy.py` remembers each pass under a hash of the program, its settings, the command and every included file | `clang-scan-deps` lists those files in seconds. Only passes are kept. |
| No precompiled headers | They hold absolute paths, so they defeat the cache. A cold build pays for that: three files took 5.9, 6.1 and 12.8 s without and 4.2, 4.1 and 6.8 s with them, the last also unoptimized. |
| Lint and the GCC build come first | A certain failure shows within minutes. |
| The sanitizer builds, the simulator and the models take cores from the tests' pool | No batch shares a core with a test. |

**A wrong first try** (cae6ff4b) started both sanitizer builds, the simulator and the models at once, with three, three, one and one eighth of the cores. That left none for the release build's tests, which are the cheapest signal. The simulator and the models now wait for the builds.

**Not done.** Stopping the run at a failure of lint would hide the tests' failures until the next run. The long lease is not the default for tests without faults: a conservative reading of the tests' source found only 50 such tests, and those of the benchmark, the examples and a few others got the mark by hand.
The other kinds of false failure, such as set-ups that wait for the planner's luck, are untouched.

**A whole run** at 8baca059 took 53 minutes, so the aim of 35 is not met. The sanitizer builds and a third of lint had cold caches, and took 14,700 s of CPU. The GCC build was warm, and took 46 s. With warm caches all four should take a few minutes; that run has not been timed.
The rest is the tests' reserved cores: the process tests' wall times add up to 6,400 s for the release build, 8,000 s under ASan and 9,900 s under TSan, on two to six cores each.
