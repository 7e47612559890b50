# How long CI takes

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
