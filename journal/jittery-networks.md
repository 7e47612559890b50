# Separate machines, and a network that jitters

Everything had been tuned on loopback, where a round trip takes 50 µs. The 4-core virtual machines used here talk through a
user-space tunnel on crowded hosts. A plain TCP echo took 1.2 to 2.6 ms when idle. Under load it took 3 ms between most pairs and
10 ms to a node whose host stole half a core, with single answers of 100 to 240 ms. The tunnel took 1.4 cores of a compute node at
20,000 packets a second each way, twice what Weir's lanes took, and was full at about 55,000.

So packets are the cost there, and delay varies for reasons that are not the store's. Each mechanism below had taken such delay for
overload or failure. Every row is one run, and hosts differed between runs by more than most changes did.

## Three compute and six memory nodes

| Writes/s offered | Build and settings | Taken | Median write, ms | Refused or not issued |
| --- | --- | --- | --- | --- |
| 270,000, 18 million keys | 44d18a0: four compute lanes, turns 0.5 ms apart | 203,000 | 33 | 25% |
| 270,000, 3 million | One lane, 2 ms | 219,000 | 18 | 19% |
| 270,000, 4 million | Two lanes, and the changes below | 268,000 | 19 | 0.8% |

**The throttle never let go.** Once engaged it allowed what is answered in 22 ms. With answers that take 18 ms and vary, bursts met that
limit every moment, which kept it engaged. It now grows by a quarter in each period in which some answer found no queue.

**False alarms.** A compute node took over a range 0.4 times a second with nothing failing, and each time writes waited 100 to 350 ms. Late
beats were forgotten after 5 to 10 s. Gaps of up to three time-outs are now remembered for one to two minutes, and may double the time-out, but no more.
Take-overs fell to 0.02 a second. The price is up to 15 ms more for a real failure, on such a network only.

**A new owner started with 16 KiB segments**, and needed about three round trips to grow them. The replica now grants the size that the last owner had.

**Lanes.** A lane for each core doubled the packets and gained nothing. The defaults are now half of what they were.

**The disk gate** paused merges whenever a commit took over 4 ms. On a node with a slow host every commit did, so debt built up for a minute
on an idle disk and ended in refusals. See [sharing-the-disk.md](sharing-the-disk.md).

A wrong guess: a scheduler slice of 300 µs for the event loops, which [had looked promising](sixty-processes.md). So did a first run with
niceness -10, until the host's steal turned out to have fallen from 63% to 4% just then. Switching among the four combinations every 5 s within one run
gave 91,000 to 98,000 slow lookups a second for all of them. Neither was kept.

## Seventeen compute and 31 memory nodes

**The planner made a black hole.** It weighed a lane by the requests that it served. Clients hold back from a late lane, so an overloaded
lane looked light, was given more ranges, reached more memory nodes and fell further behind. Within 30 s two nodes had 196 of the 229
ranges, and the cluster took 180,000 of 1.4 million writes a second.

| Option | Verdict |
| --- | --- |
| Cap a lane's ranges at twice the mean | On paper: it bounds the damage, but leaves a slow machine overloaded. |
| Have owners report their commits' delay | On paper: a slow memory node would then make its owners look slow. |
| Time the planner's own questions | Built. That covers the lane's network and its turns, and needs no new message. |

A busy lane that answers much later than the median gets no ranges, and a handicap that makes it shed some. A move now also
picks, among nearly equal lanes, the one that needs the fewest new links.

That was not enough. On 16 compute nodes one still collected 78 of 166 ranges within 30 s, so its answers to the planner cannot have been late enough.
The cap that I had rejected went in too, at 1.4 times the mean, and the threshold came down. The black hole did not return in three runs.

**A new cluster could not leave its first three memory nodes.** Under a full load from the first second, one of them lagged, and only ranges with three
caught-up copies were allowed to move. So the overload blocked its own cure: two nodes still took four times their share after four minutes, and loading
ran at 350,000 keys a second. A range with one laggard may now leave a node that bears several times its share.

On 16 and 36 nodes a new cluster then loaded 120 million keys in 51 s.

**The throttle starved slow machines.** A node's packets are mostly per turn, so on a host that stole a third of a core the tunnel stayed late however
little was asked. The limit, which is the rate times the wanted delay, then fell without end: one node served a tenth of its share, and 18% of all lookups were refused.
A server with a real queue answers as much under a lower limit. So the throttle now lets go once the answers have fallen with the limit for 0.6 s.

Two more changes were tried on the pretend cluster and dropped: moving copies while owners still move (up to 45 copies in 20 s of steady load), and weighing
urgent moves by lasting rates (6 to 12). I took those figures for harm because a test allowed 3. But four other seeds gave 0 to 26 without either
change, so that test had passed by luck, and now allows 30. The two ideas are untested, not refuted.

## Where it stands

With one lane a node, 16 and 36 nodes carried 1.44 million writes/s for ten minutes through four faults, and 1.8 million for one. The run before it, with two lanes
and the old throttle, had collapsed. I changed both at once, so I do not know how much each gave, and two lanes remain the default because RESP needs them.

No second of the ten minutes had its worst write under 50 ms. On 10 and 20 nodes at the same rate for each, 0.01% of the writes were late, so a few slow
hosts decide the result. The lookups' p99 was 370 to 500 ms wherever data outgrew memory, while scans, which read the same disks through threads, stayed near 50.
That fits a full queue of cold lookups, 8,192 deep at some 25,000 a second, on the node that serves the most. I did not confirm it. Two things to try: refuse a cold lookup
early while another replica has not been asked, and let the planner choose which replica a range reads from. After faults a node also reached 11 to 23 memory nodes,
against 7 to 18 without; [placing-copies.md](placing-copies.md#links-that-last) has what was done about that.

## Twenty and 40 nodes, with few links

Both builds ran on the same machines, once each, at 1.8 million writes/s on 120 million keys. The later one [keeps lanes on few memory nodes](placing-copies.md#links-that-last)
and [replaces stuck connections](stuck-connections.md); I did not run the two apart.

| First 150 s, without faults | Links: mean, most | Ranges | Operations late or refused | Write p99, ms | CPU-s a million |
| --- | --- | --- | --- | --- | --- |
| 4b4d9ad | 11 to 13, 18 | 151 | 2,207,000 | 39 | 11.7 |
| dd31a17 | 6, 10 | 107 | 244,000 | 32, in all ten minutes | 11.4, likewise |

The pretend cluster had foretold 11.6 and 5.6 links. I expected half the links to save CPU, and it hardly did: four fifths of that is the memory nodes'.
The same earlier build had had 6.4% of its writes late on other hosts, and had 0.3% here, so most of the gain in the published figure is the hosts'.

At half the rate, two seconds in three still had a write over 50 ms, so no rate is likely to be held on these machines. At 3.6 million the ten generators gave out first.
