# The hops of a transfer

**A transfer's lookups overlap its first commit, so it waits for 8 hops where it waited for 12.** A plain write waits for 4. At full size it still took 2.3 times a plain write, and the goal was twice.

## The problem

On 20 + 40 machines, 5,000 transfers a second beside the ledger took 2.3 to 2.7 times a plain write. Two commits should have explained twice. These hops followed each other:

| Step | Before | Now |
| --- | --- | --- |
| From the client to the home, and back | 2 | 2 |
| From the home to the parts, and back | 2 | 2 |
| A part's lookup | 2 | Beside its commit |
| The commit of its intent | 2 | 2 |
| The home's lookup | 2 | Beside the votes |
| The commit of the decision | 2 | 2 |
| For a Redis client, the home's question to the witnesses | 2 | 2 |

The answer already left with the decision's commit, and the deliveries were already behind it. A cached sum saved its lookup, but a range kept only about 700, and all three accounts had to be among them.

## The options

| Option | Verdict |
| --- | --- |
| **The home reads while its parts vote** | Built. The result goes into the cache of sums, unless the key was written meanwhile. |
| **One cache of 16 MiB for a lane,** in place of 96 KiB for each range | Built with that, since what is read ahead must outlast the votes. The two were not timed apart. |
| A part locks an unknown key for itself alone, and reads while that commits | Built, as "Have a part lock a cold key for itself alone, and read it while that commits", and replaced. It needed no new format. But additions are promised to share their lock, and two scenarios said so. |
| **A part takes the shared lock without the value** | Built: see below |
| The client sends the Prepares itself | On paper. It saves one hop and half a period. But only trusted peers may lock, and the home must name each intent. |
| The two commits overlap | On paper. It would save about a quarter. The home's own changes would then be conditional, so its keys need locks, and a successor must ask every part before it serves them. So must recovery, the feed and backups. |
| Calls between owners leave in both steps of a period | On paper. It would save a quarter of a period each way, 2.5 ms of 50, for more packets. |
| The witnesses are asked beside the part's commit | On paper. The question must follow the part's lock, so the part would have to send a message before its vote. |

## A shared lock without the value

A lock's amount and bounds follow from the steps alone, if those pass. So the part logs that lock, and votes once it has both the commit and the value.

- **If the steps do not pass,** the value lies outside the bounds. The usual test for room then admits no other addition, so the value stays until the decision, which fails. A wrong guess needs no code.
- **A close reads no key.** The log may not have the value, so the delivery carries the one from the vote. That is used only while the log has shown neither a write nor another lock of the key.
- **A part that has locked and cannot read** answers that its outcome is uncertain, or the same Prepare would come again and wait behind itself. After a final refusal its intent is one that nobody owns, and is closed when it is asked about.
- **A range with deadlines** reads first, as before, since it may have to log its time before it locks. Its transfers wait for 10 hops, unless their sums are cached.

`transactions.pml` has the early lock, and fails without either of its two conditions. It leaves out the value in the delivery. Without that value, 13 of the simulator's first 100 seeds fail.

## What it gains

A program that delayed each packet by 3 ms stood between 3 + 3 nodes and the generators, on four cores of a very busy machine. So only the ratios mean anything. Each is one run of 4 s, with 1,000 or 2,000 transfers a second among at least 100,000 accounts. The Redis clients sat beside their port.

| A transfer's median over a plain write's | C++ client | Redis |
| --- | --- | --- |
| Before | 3.0, 2.7, 2.8, 2.7, 2.8, 2.7 | 2.7, 2.8, 3.4, 3.4, 2.2 |
| The home reads ahead, into the larger cache | 2.3, 2.4, 2.4, 2.4 | 2.4, 2.3, 1.9 |
| And a part locks first | 1.9, 1.9, 1.9, 2.2, 3.0 | 1.9, 2.6, 1.9 |

In the last two C++ runs of the last row, other work starved the cores, and a plain write took 270 and 1,160 ms. Some more runs of every build did not finish for that reason.

The peak rose too, as most lookups are gone. With 100,000 accounts on those cores, the C++ client had 32,300 and 28,800 transfers a second before, and 37,500 and 38,500 after. Redis had 18,200 and 15,500, and then 18,000 and 22,500.
A closed loop through Redis is still refused: 0.5% and 1.3% of it, against 0.8% and 1.0%. Two later runs had 3.4% and 1.2%.
There the nodes counted 93% and 87% of the refusals as overtaken, and the rest as backlog. With a median of over 50 ms the slowest transfers pass their due time, while others keep using the busiest accounts. The rule for late writes must refuse those.

## At full size

One run of each build had the same machines. A transfer took 51.9 ms before and 50.3 after, and a plain write 22.3 and 21.8. **So no gain showed.**

The runs were not alike. In the first, one node had 73% of the transfers' homes, so most Prepares never left it. In the second, five nodes shared them. Three of those had half, and their hosts took 1.5 to 3.5 cores from each.
A transfer waits for the slower of two parts and then for its home, so it meets such a node far more often than a plain write does.

By estimate, the 50 ms are 9.5 to and from the client, 15 for the slower part's commit, 13 between the owners, and 12 for the home's commit. The way between owners is longer than the client's because both ends wait for their periods, which the further sockets had brought to the cap of 5 ms.
That is what stands in the way: to get under twice there, the commits must overlap.
