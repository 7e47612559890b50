# Standbys on separate machines

## The question

On one machine [the standbys](standbys.md) hide nearly every injected stall. But there all processes share the host's stalls, and no packet is late.
On separate machines, do they lower the share of late writes with the default settings, or do their false alarms cost more than they gain?
Do the shared connections make a second lane harmless, and does a proxy carry the rate?

The smallest cluster that answers this has 8 compute, 16 memory and 4 load machines, at the ledger's rate for each node: 720,000 writes/s in all.

## The runs

Compute and load machines had 8 cores of shared hosts, so compute nodes had two lanes. Memory machines had 4, and pools of 8 GiB. Traffic passed through tunnels, and up to 3.8 cores of a machine were stolen.
Each run founded a new cluster, loaded 16 million keys, warmed up for 15 s and was timed for 25 s through the C++ client, with a tick of 2 ms. All ran within 11 minutes, in this order. No answer was wrong.
"No standbys" is `--lease-timeout 1s`, under which none acted.

| Run | Median, worst, ms | Missed, % | By load machine, % (its generator's worst stall, ms) | Refused | Alarms | CPU-s per million |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 15, 811 | 11.3 | 0.47 (9), 0.76 (22), **43.6 (606)**, 0.47 (8) | 0 | 109 | 12.5 |
| The wire model | 13, 176 | 2.2 | | | | |
| No standbys | 15, 179 | 2.6 | 1.29 (17), 1.34 (15), 6.5 (61), 1.26 (9) | 0 | 0 | 12.0 |
| One lane | 12, 184 | 2.0 | **6.5** (13), 0.24 (20), 1.12 (39), 0.14 (6) | **1.6%** | 17 | 9.0 |
| Through proxies | Seconds | 100 | | 0, but 1.1% unanswered | 109 | 36 |
| Defaults | 13, 168 | 0.13 | 0.12 (33), 0.34 (38), 0.03 (11), 0.03 (10) | 0 | 50 | 12.0 |
| The wire model | 13, 186 | 0.79 | | | | |
| No standbys | 14, 263 | 1.9 | 0.17 (27), 0.23 (20), 7.1 (103), 0.01 (6) | 0 | 0 | 12.0 |

An alarm here is one range taken by a standby. The wire model is the plain one, with one owner and no fail-over.

## What they show

- **The rate was not held.** With the defaults nothing was refused, but some writes were late in most seconds.
- **Standbys make no storm, and their gain is not shown.** On the calm load machines they halved the late share in the first pair, and made no difference in the second. Two pairs cannot tell that from the hosts' moods.
- **A take-over lasts 17 to 20 ms there.** With 15 ms to notice and a write's usual 13, little of the 50 ms is left. Standbys had 35 suspicions for each alarm, and each late beat makes them wait longer, so most alarms were probably later than 15 ms. That was not traced.
- **The second lane is no longer ruinous, but it is dear.** Compute nodes took 4.6 to 4.9 CPU-s per million with two, and 2.5 with one. The cluster also had twice the ranges.
- **One client's writes were refused with one lane,** as "the key's owner is overloaded". No compute node counted a refusal in those 25 s, so that client refused them by itself.
  They were a sixteenth of its calls, which is one thread's share of one owner. Reading then found a bug that fits: the client timed its send queue by a byte of one connection, and went on waiting for that byte once a spare had replaced it.
  That is fixed, with a unit test, but the run was not repeated.
- **Disk bytes were 2.0 to 2.35 for a user byte and copy,** where one machine has shown 1.75. These clusters were a minute old, and may still have been moving copies.
- **The run through proxies was badly set up.** It had 8 million keys, a proxy of two lanes on each load machine, and 1,024 connections in all with 16 commands in flight. That allows the rate only if a command takes 9 ms.
  They took about 31, and 208,000 writes/s were carried. So it says nothing of the proxy's limit, but a pipeline's wait is over twice the C++ client's.
