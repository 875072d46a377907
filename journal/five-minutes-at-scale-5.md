# Five minutes at scale 5

## The questions

Scale 5 takes about 40 cores for its nodes and 15 for its generators, so one machine of 32 cannot run it. Nor do 15 nodes on one machine stall apart from each other, as separate machines do. Fifteen machines for nodes and five for generators are the fewest that can say:

1. Where does the time of a typical filing go at scale 5, and that of the slowest hundredth? Why is the typical one 30 ms over its limit on machines that are half idle?
2. Does that hold for five minutes, with every answer judged?
3. What do the cures for a slow machine and for an overload gain at that size?

## Method

Each node and each of five generators had a virtual machine of 8 cores and 32 GB (AMD EPYC, family 25), in five sites 30 ms apart. The nodes' machines were not tuned. The generators' had seven cores on line, which [poll before they halt](runs-at-size.md#why-is-an-idle-generator-late). Each run had a fresh pool and a new seed:

    airpact bench peak --scale 5 --events notices --warm-up 10s --duration 80s --pool pool.json --meet HOST:PORT --part N/5

Waits, stages and machines' time are counted [as before](where-the-time-goes.md#method). Times are in ms.

## Before

The build is b2356c98, whose checker cannot hold five minutes, so these runs are shorter. No request failed, and no answer was wrong. All three were void. The first was being profiled. The third repeats the second's seed, with the nodes' machines tuned as the generators' are.

| | 80 s | 20 s | 20 s, tuned |
|---|---|---|---|
| The latest generator's p99; over 2 is void | 4.3 | 3.9 | 5.9 |
| **Clearance: typical; p99** | 70; 130 | 76; 221 | 79; 154 |
| Query: typical; p99 | 47; 75 | 54; 153 | 55; 125 |
| **Stages: typical; slowest 1%** | | | |
| Admission | 0; 1 | 0; 69 | 0; 1 |
| The book | 14; 51 | 10; 100 | 10; 62 |
| To the leader and back | 34; 40 | 35; 65 | 36; 55 |
| Until enough seats have saved it | 20; 20 | 23; 21 | 22; 26 |
| Applying | 2; 14 | 2; 79 | 2; 21 |
| Other waits for the pool | 0; 1 | 0; 45 | 0; 1 |
| Computing | 1; 3 | 1; 8 | 1; 3 |
| **A node's slowest 1%: at half of the nodes; at 90%; at the last** | 120; 160; 184 | 120; 487; 2,614 | 137; 214; 330 |
| **Machines: computing; in the kernel; idle for the disk; lost to the host; otherwise idle, %** | 29; 21; 4; 8; 38 | 28; 22; 3; 10; 36 | 33; 21; 3; 2; 41 |
| The most that one machine lost to its host, % | 20 | 62 | 11 |
| Some thread waited for a core, % | 21 | 24 | 23 |
| Cores of a mean node; the largest node, MB | 2.8; 2,234 | 2.9; 1,806 | 2.8; 1,698 |
| Judging, s; the most that a generator's machine used, GB | 184; 23 | 65; 9 | 59; 8 |

### The limit is higher than we had counted

The limit of 52.5 ms takes a trip within a site to be 2 ms. That was measured on idle machines. During the second run, a program beside each node timed bare TCP connections and syncs of 4 kB, which owe nothing to our code.

| Median at 11 of the 15 machines; their p99 | Idle | Under the load |
|---|---|---|
| A round trip to a sibling | 1.6 to 3.5; 4 to 10 | 1.8 to 4.5; 6 to 11 |
| A round trip to another site | 30 to 32; 32 to 36 | 30 to 33; 35 to 44 |
| A sync | 0.5 to 1.6; 1 to 7 | 0.5 to 1.7; 3 to 8 |

The other four were the slow machine, its two siblings, and one whose probe went to it. The slow one's round trip to a sibling was 15 ms and its sync 13, and half of that when it was idle.

A change at a mirror needs the client's trip (3.3), the credential's round (3.3), three legs between sites (47.5), a trip to its own seat and back (3.3) and a sync (1). That is 58 ms on this network, and 62 for a new flight, which also saves a draft. So the target of 60 for the typical filing is the network's own limit here. The typical filing is 1.2 times that limit, and in the calm run the p99 was 2.1 times.

### Why the last were last

**With no slow machine, the book is most of what is over the limit:** about 7 ms of a typical filing, and 45 of the slowest hundredth. A credential's round waits until any write that is under way has been committed, and a write waits for all three holders. At 1,500 plans a second for each provider, one nearly always is. My guess from that was that every write pays for about three trips among siblings. [A simulation](stalling-holders.md) then found a round to be one trip, and that committing on a majority would save only 1.3 ms. So the tail is the slowest of three machines, and the rest of the typical wait is not explained.

**With one, that machine sets the tail.** In the second run one machine lost 62% of its time, in stalls of 5 to 50 ms. No write waited 100 ms for it, so it stayed a holder. Its own slowest filings took 2.6 s, and its siblings' 0.3 and 0.5 s.

Holders changed 0 to 4 times in a run, and not 30 times a minute, so churn was not the cause here. Tuning the nodes' machines took away most of what they lost to their hosts, and gained nothing at the median.

The profile of all nodes is flat: system calls 15%, preparing entries 12%, applying them 9%, queries 8%, allocation 5%, event streams 5% and the collector's workers 4%.
