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

## Five minutes, before and after

Both runs had [the checker that judges from disk](judging-long-runs.md). Each was of 36 million requests, none failed, and no answer was wrong. "Before" has the nodes of b2356c98, and "after" is 3f7d39a1. **They had different machines, and the later ones were far slower, so the columns do not compare the builds.** The next section does.

| | Before | After |
|---|---|---|
| The latest generator's p99; over 2 is void | 14.4 | 4.6 |
| **Clearance: typical; p99.** The targets are 60 and 105 | 69; 128 | 71; 217 |
| Query: typical; p99 | 48; 94 | 48; 133 |
| **Stages: typical; slowest 1%** | | |
| Admission | 0; 2 | 0; 24 |
| The book | 8; 54 | 12; 138 |
| To the leader and back | 32; 44 | 34; 58 |
| Until enough seats have saved it | 20; 22 | 19; 23 |
| Applying | 1; 7 | 2; 22 |
| Computing | 1; 2 | 1; 5 |
| **A node's slowest 1%: at half of the nodes; at 90%; at the last** | 121; 166; 170 | 213; 392; 510 |
| **Machines: computing; in the kernel; idle for the disk; lost to the host; otherwise idle, %** | 28; 20; 4; 8; 41 | 28; 20; 4; 13; 36 |
| What the three slowest lost to their hosts, % | 14, 12, 12 | 59, 32, 23 |
| Changes of holders; of seats | 14; 0 | 194; 4 |
| Cores of a mean node; the largest node, MB | 2.7; 2,456 | 2.7; 2,552 |
| Judging, s; the most that a generator held, GB | 455; 22 | 289; 20 |

In the later run the last six nodes were those of the two providers with the slow machines. One of those had two slow machines of three, so its book had no steady majority to turn to. The slowest machine was left by most callers, and took 1.6 cores where its siblings took 3.2.

## Beside the last release, on machines that are really slow

Those later machines then ran both releases in turn, each with its own generator, for 30 s and on the same seeds. Nothing was injected: in every run some machine lost 51 to 64% of its time to its host, and the mean one 15 to 23%. All runs are void, and no answer was wrong.

| | 34ed3f93 | 3f7d39a1 |
|---|---|---|
| Requests that failed, of 3.6 million | 137,030; 137,230; 6,490 | 0; 0; 0 |
| Clearance: typical | 88; 99; 109 | 79; 76; 82 |
| Clearance: p99 | 4,446; 3,299; 909 | 600; 173; 429 |
| Query: p99 | Failed; failed; 6,183 | 307; 118; 320 |
| What the mean machine lost, % | 15; 20; 23 | 19; 16; 18 |
| Judging, s | 82; 85; 87 | 42; 40; 35 |

So such machines no longer fail requests, and the tail is still 1.6 to 5.7 times its target. These runs have all the cures together. Each one's own page has what it gained alone.

## One node that stalls

It runs for half of the time, in stalls of 50 to 500 ms, from the first second. The target is twice a calm run's p99. At the peak, on 32 quiet cores, the runs lasted 45 s. None was void, and no request failed.

| Clearance p99 | 34ed3f93's nodes, in turn | 3f7d39a1 |
|---|---|---|
| No stall | 75.6 (void); 58.7; 58.2 | 59.2; 61.6; 60.2 |
| The leader | 538; 461; 482 | 272; 104; 100 |
| A seat | Not run; 447 and 458 earlier | 61; 93; 66 |

The 272 is of corridors, of which a run has about 240, so three slow ones set it. Both builds had the new generator for the stalls.

At scale 5 there was one run of 30 s for each, of 6f4145d4, which did not yet count time that a host withholds. The p99 was 205 with the leader stalling and 379 with a seat, against about 130 when calm. In both, another machine happened to lose 39% of its time. The seat's run also had three bad seconds, of up to 3.5 s, whose cause was not found.

## Overloads

These took turns on 32 quiet cores, with new seeds. "Before" is f6b21aa0, which lacks only the cures for overload, [the inbox](the-cores-inbox.md) and [the streams' buffers](stream-buffers.md) of those on this page. The runs of `withheld` and `power-cut` are void. No answer was wrong.

| | Before | 3f7d39a1 |
|---|---|---|
| `withheld:24`: requests that failed | 85,417; 42,416; 43,760 | 10,382; 14,460; 8,840 |
| Its median wait during the stalls | 9,890; 8,296; 8,365 | 2,303; 2,940; 2,559 |
| Usual again after, s | 7.75; 5.5; 5.25 | 2; 1.75; 1.5 |
| `power-cut:24`: start to ready, s | 8.0; 8.3; 8.5 | 6.7; 6.7; 5.3 |
| Usual again after, s; the target is 10 | 13; 12.75; 13 | 11.75; 11.75; 9.25 |
| Requests that failed | 110,536; 104,372; 108,538 | 114,828; 114,036; 71,336 |
| `plain-5:16`: goodput, %; the target is 90 | 77; 83; 84 | 87; 74; 84 |
| Emergencies' p99 | 304; 226; 179 | 207; 251; 185 |
| The flooder's waits were usual by the run's end | Never | Never |

## What stands in the way

| Target | What stands in the way | The measurement |
|---|---|---|
| A typical filing of 60 ms at scale 5 | The network between these machines | Its own limit is 58 to 62, above |
| A p99 of 105 | A write to the book waits for the slowest of three machines, and a credential's round for that write | The book is 42 to 51% of the slowest hundredth's wait |
| A stalling leader | It takes two or three stalls to tell from one pause | [Only the first two seconds are slow](stalling-seats.md) |
| A starved host, with no failure | At the whole peak, the pool probably has less time than the load needs. That is not shown | Failures fell to a fifth, and to none [on a small pool](when-every-node-stalls.md) |
| A power cut | Fifteen nodes replay their logs at once, and the backlog grows meanwhile | 5 to 7 s pass [before they are ready](after-a-power-cut.md) |
| `plain-5` | Quick refusals and goodput need the same processors | [With them, goodput was 28%](a-plain-floods-backlog.md) |
| `storm`, `contested` | Fifteen nodes fill one machine | [Five meet both targets](the-limit-of-one-machine.md) |

A power cut at scale 5, scale 10 and a nation were not run, and nothing was built for the last two. [Their earlier figures](where-the-time-goes.md) stand.

The next design for the book is a credential's round that does not wait for writes which touch no credential. It was not built, since callers also rely on that round for a fresh book, and each would need an audit.
