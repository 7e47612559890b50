# What limits the Redis peak

## The problem

On 32 cores, `benchmarks/headline.py` gave Redis clients 381,000 to 476,000 writes/s at 20 CPU-s a million, and the C++ client 1.4 to 1.6 million at 6. Yet one proxy lane took only 3.6 µs for a **unit**: a `SET`, a lookup and half a `DEL`.
Nobody knew where the rest went.

## Half of the gap was the benchmark's

It kept 4,096 operations in flight on each C++ thread, and 1,024 on each Redis thread. A closed loop's rate is its window divided by its wait, and a busy lane has a fixed cost for each turn. So the small window measured the wait, and spread the fixed costs over few commands.

This was 5e72831f on an idle machine of 32 cores, with default lanes, 18 ranges, two million keys and files in memory. Each row is one run of 4 s with eight threads. Like runs gave 763,000 to 800,000.

| Interface, window | Thousand writes/s | Median, ms | CPU-s a million | Cores: owners, port, memory nodes, leases |
| --- | --- | --- | --- | --- |
| Redis, 1,024 | 444 | 6.9 | 21.1 | 5.7, 4.9, 6.7, 0.7 |
| Redis, 4,096 | 800 | 15.5 | 13.2 | 6.0, 5.2, 8.7, 0.7 |
| Redis, 8,192 | 918 | 27.0 | 12.7 | 6.8, 5.6, 9.6, 0.7 |
| C++, 4,096 | 1,294 | 8.7 | 7.7 | 6.6, 0, 12.4, under 0.3 |

The script now gives both the same window. **That makes nothing faster,** and its Redis figures from before and after cannot be compared.

## What each rule costs

Throw-away switches turned each off, unsafely. Same machine, one run each.

| Without | Thousand writes/s at 4,096 | Its CPU-s a million | At 200,000/s: median, ms | CPU-s a million |
| --- | --- | --- | --- | --- |
| Nothing | 800, 763 | 13.2, 12.9 | 7.7, 7.7 | 24.2, 22.9 |
| The count of a `DEL` | 902 | 11.0 | 6.5 | 22.3 |
| Waits for clocks | 776 | 12.0 | 7.6 | 21.0 |
| Order between a connection's commands | 736 | 12.5 | 7.7 | 23.0 |
| A `DEL`'s wait for its group's batch | 824 | 12.0 | 7.7 | 22.3 |
| The port's halved spacing | 763 | 12.7 | 8.8 | 21.6 |
| The first three together | 997 | 10.0 | 5.9 | 19.5 |
| The C++ client, for comparison | 1,294 | 7.7 | 4.3 | 13.9 |

I had expected the order and the clocks to matter, and had designs for both. Neither does here: a `DEL` already takes two round trips, replies leave in order, and any other second trip hides behind that.
Even without all three rules the goal of 1.2 million is missed. The port is a stage more in each direction, and it runs the client library, which the C++ client's figure leaves out.

## Fixed costs

| Lanes of a node: owner, port, memory | Thousand writes/s at 4,096 | CPU-s a million | At 200,000/s |
| --- | --- | --- | --- |
| 1, 2, 1 | 536 | 9.3 | 13.4 |
| 2, 2, 1 | 716 | 9.9 | 16.7 |
| 2, 2, 2 | 752 | 10.4 | 17.3 |
| 2, 3, 2 | 725 | 11.2 | 19.7 |
| 2, 4, 2 | 706 | 12.1 | 20.9 |
| 3, 3, 1 | 704 | 12.1 | 20.3 |
| **3, 3, 3** | 800, 763 | 13.2, 12.9 | 24.2, 22.9 |

An owner's lane costs about 0.2 cores however little it carries. Nearly a third of a lane is the kernel's, and waking a thread costs each side about 20 µs. The rest is flat: no function of Weir's has over 4% of a lane.
Fewer lanes would meet the goal for CPU, but lower the peak. They would also slow the C++ client, and pools, whose lanes are 70% in the kernel. So the defaults stay.

Having the lanes [share their connections](shared-connections.md), as in a wide cluster, saved 4% to 8% of the CPU on twelve crowded cores. A spacing of 0.5 or 1 ms raised no rate there.
The port's separate lanes probably explain why the median at 200,000/s rose in this release, since an owner that also serves Redis halves its spacing. On 32 cores one run had 6.3 ms with shared lanes, against 7.7 to 7.9. Twelve crowded cores showed no difference.

## On 20 + 40 machines

Eight proxies of 5e72831f had medians of 59 to 71 ms, while the median owner answered a write in 11. **A deep pipeline waits for the worst of all ranges.** The slowest owner's mean was 24 ms, which by arithmetic is about 43 for a `DEL`.
The planner was also still moving 13 ranges a second, and each move stops every pipeline. As it settled, one proxy's late writes and deletes fell from nearly all to between 4% and 30% a second.

Nearly all refusals were at one owner and one proxy, for being overtaken. That fits a hot key's `SET`s that wait behind a `GET`, which waits behind a `SET`.

| What the counters showed | Change | Its effect |
| --- | --- | --- |
| Owners posted twice the C++ client's batches of verbs. A turn sends its replies half-way, and that also closed the record of the `DEL`s that it had just decided. | Records, lookup batches and frames close last in the turn. | Side by side at 110,000/s: 9,500 batches a second became 4,800. The CPU and the median did not change. |
| A `DEL` that came while another of its group was reading began its own read only afterwards. So on a slow owner it took up to three round trips. | It reads as it arrives, and the next batch takes the result over unless the key was written meanwhile. | Two round trips in the simulator. On one machine the switch above gained 3% to 8%, which is near the noise. |
| Nearly all compute nodes called the roll, with 2,800 packets a second where 700 do. Each proxy had its own order of spare witnesses, and also asked its seeds whenever an answer was late. | Spares follow the roster, and seeds are asked only when no node serves. | Shown only by a unit test. |

The next run had those changes, but its hosts stole 1.7 cores of the median machine, and the wire model itself missed a third of its writes. Medians were 126 ms and more, and all nodes still called the roll.
**Several proxies' bulk loads nearly stood still for 10 to 35 s,** with millions of retries and up to 1,340 unknown outcomes. Owners had counted few of those retries as refusals. Stalling nodes at random on one machine did not reproduce it.
One stall began with a lapse of the proxy's lease and lasted about 20 s, which led to [a bug that fits](bugs/a-load-retries-an-old-write.md). `weir_client_retries_total` now names the cause of each retry.

## Where it ended

This was 8057aec5 on 32 cores, whose host was busier than before. Each figure is one run of 3 to 5 s.

| `benchmarks/peers.py`, thousand writes/s at the peak | Weir | Valkey | Kvrocks |
| --- | --- | --- | --- |
| Deep pipelines, files on the disk | 704, 978, 928 | 370, 241 | 231, 260 |
| 10,000 connections without pipelining | 170 | 138 | |

Valkey has reached 538,000 to 604,000 on quieter hosts, so these ratios flatter Weir. `headline.py` gave 756,000 at 11.9 CPU-s a million, beside the C++ client's 1,120,000 at 6.9. So the changes above did not move the peak.

| Offered, thousand writes/s | Carried | Median; worst write, ms |
| --- | --- | --- |
| 500 | All | 9.6; 28 |
| 750 | All | 13.5; 43 |
| 1,000 | **540** | 466; 720 |
| 2,000 | **429** | Refused; 476 |

**Past the peak the rate fell to between half and two thirds of it,** although no kind of lane was over three quarters busy on average. [A later look](#past-the-peak) found a likely cause. Those rows ran in turn on one cluster, so the later ones also read more from files.

With a window of 8,192 the defaults gave 815,000. Shared connections gave 941,000, a fourth owning lane 912,000, and two port lanes in place of three 916,000. Those are within the host's noise, and [a second trial](#settings-that-do-not-raise-the-peak) found no gain.

## Past the peak

This was 290e875f with throw-away switches, built with GCC, on a quiet machine of 32 cores. Each row is one run of 5 s on a new cluster, with three million keys and files in memory.

| Load | Thousand writes/s | Median, ms | Idle share of the machine |
| --- | --- | --- | --- |
| Closed loop, eight threads with windows of 8,192 | 948, 1,085 | 26, 23 | 17%, 19% |
| The same with 32,768 | 1,142 | 80 | 14% |
| Offered 1,000 | All | 18 | 22% |
| Offered 1,200 | 1,094 | 49 | 14% |
| Offered 2,000, from sixteen threads; from eight | 922; 908 | Refused | 6%; 10% |
| The last without the limit of overloaded connections | 1,016 | 75 | 10% |
| And with a window of 2,048 commands | 749 | Refused | 21% |

**The fall to half did not come back on this host.** It carried 84% to 97% of the closed loop's rate. But the last two rows show both causes that [separate machines then showed in full](redis-window.md#the-limit-latched-too):
the limit takes away rate, the more so the more delays vary, and refusals take room in the window. A busy host varies the delays, which fits the earlier figures. Both are mended.

One cause remains. By arithmetic a refusal costs the port about 0.55 µs, and a command that it serves 1.45, since either is read, parsed and planned. With a single port lane as the only limit, 2.4 times its peak left about 100,000 of 230,000 writes/s.

## Settings that do not raise the peak

On the same machine, in closed loops with windows of 8,192:

| Setting | Thousand writes/s | CPU-s a million |
| --- | --- | --- |
| **The defaults** | 948, 1,085 | 12.4, 10.5 |
| Shared connections | 952, 987 | 11.5, 11.1 |
| The port's spacing is not halved | 1,059 | 10.7 |
| Both | 981 | 11.3 |
| A fourth owning lane | 1,049 | 11.1 |
| A load without hot keys; without scans | 1,076; 1,085 | 10.5; 10.5 |

Sharing sent two fifths as many packets, and carried no more. So the defaults stay. At 1,142,000 the owners took 7.2 cores, the ports 6.9, the memory nodes 10 and the load 2.3. **The goal of 1.2 million is missed,** and needs less CPU everywhere rather than another setting.

A connection reviewed all its waiting commands after every turn's answers, and a hot key has hundreds. That was 4% of a proxy's lanes at full size. It now does so only after an answer that concerns them. The gain is under the noise.

## Proxies at full size, again

Ten proxies had 64 connections each. Each row is one run of 24 s. The hosts differed so much between runs that only the counts compare well. No answer was wrong.

| Build | Carried | Refused | Median, ms | A proxy's frames, thousand/s | A lane's sends, thousand/s | Its CPU | Cores stolen from the load machines: median; last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 290e875f, first cluster | 1.37M | 11%, and 12% not issued | 108 | 108 | 6.5 | 0.77 | 1.3; 4.9 |
| The same with four lanes | 1.25M | 21% | 133 | | | | |
| The C++ client there | All | None | 35 | | | | 2.3; 3.9 |
| 290e875f, second cluster, at nine tenths of the load | | 0.03% | 47 to 56 | | | 0.59 | 0.4; 1.7 |
| **With the watch on limits and the reserve** | 1.75M | 2.6% | 62 | 108 | 8.0 | 0.65 | 1.2; 3.5 |
| And sends to Redis clients lengthen the period | 1.78M | 0.47% | 64 | 102 | 5.7 | 0.64 | 1.5; 3.1 |
| And all calls are sheddable alike | 1.73M | 3.5% | 68 | 57 | 5.6 | 0.57 | 0.9; 3.3 |

The old build's second run lost one load machine, which had not loaded in time, and its hosts were far calmer. So these runs do not show that the changes lower the refusals of a healthy proxy.
They do show that starved ones keep their rate: the worst sent on 90%, 99% and 81% of the full load, against 2% before. What is still refused comes from such proxies, for overload or after a lapse of the lease. Those with neither refused at most 422 of their 4.3 million writes.

**The median misses its goal of 1.5 times the C++ client's.** In the first run owners answered a write in 20 ms on average, while a reply waited over 100 for its turn. Ranges changed owners 6.5 times a second, for 52 ms each, and each change stops every deep pipeline.

Neither of the last two rows was adopted.

- The longer period saved three sends in ten, but no CPU, and added about 2 ms. Pools, whose rate follows their waits, were not tried.
- **Half of a proxy's frames exist only because calls differ in whether an owner may shed them.** A flow is spared if it has less than half of an equal share in flight. With 64 connections and a few ranges on a lane, that is a toss of a coin for each call.
  Ending it saved a tenth of a proxy's CPU and a twentieth of an owner's. But the trial simply dropped the protection of modest flows. A flag for each item of a batch would keep both.
  [Counting the call itself](small-batches.md#frames-that-chance-had-split) later did so without a change of the wire.

## Not built

| Idea | Why not |
| --- | --- |
| A `DEL` in one round trip | It is the largest single cost, but it must be logged before its count is known, and can then [no longer be refused](bugs/cold-deletes-end-unknown.md). A count that is presumed and corrected later is wrong after a take-over in between. |
| A `SET` with a time to live in one round trip | [Its deadline must be right when it is logged](presumed-lives.md), and I found no new way round that. |
| A held read runs beside the reading of the clocks | It gains nothing while a `DEL` takes as long. |
| A waiting `GET` takes the old value from the `SET` behind it | It would halve a hot key's wait, on paper. But that value would be logged, and the `GET` would fail with the `SET`. |
| Frames stay open until their connection sends | A proxy's lane had 700 turns a second and 480 periods, so at most a third of the frames would go. |
| An idle connection counts as current after a stall of one lane, if the lease's thread kept its contact | It seems sound, but does not help after [a pause of the process](births.md#idle-connections-after-a-pause), which is the case that users meet. |
| Deleting `Backlog` and `Burst` | Offered twice its peak on twelve cores, the port made all but 25 of 1.6 million refusals a second, and carried 97% of the peak. With 192 connections it carried 81%. So owners [cannot refuse in its place](redis-window.md#who-refuses). |
