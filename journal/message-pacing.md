# Which messages go at once

## Problem

The first version sent every acknowledgement, read round and commit notice as soon as it could, with 0.5 ms between statuses to one peer. At the peak its 15 nodes used 17.5 to 19.6 cores of a quiet 32-core machine, where bare etcd used 9.4. At a fifth of the load they still used 6 to 7, so most of it was chatter. A message costs two system calls and two wake-ups, whatever it carries.

## Options

One run each of `airpact bench peak`, 10 s. The host was taking 55 to 83 s of CPU from the machine in each run, so only the CPU column means much.

| Processors a node | Leader's pace | Tick | Cores | Ordinary p50 |
|---|---|---|---|---|
| 32 | 0.5 ms | none (first version, quieter host, three runs of 20 s) | 17.5 to 19.6 | 5.0 to 10.6 ms |
| 32 | 1 ms | 3 ms | 12.7, but starved | 322 ms |
| 4 | 1 ms | 3 ms | 15.6 | 7.2 ms |
| 2 | 1 ms | 3 ms | 14.3 | 8.1 ms |
| 4 | 2 ms | 5 ms | 15.2 | 7.5 ms |

## Choice

Only what a proposer waits for goes at once: the leader's append, acknowledgements to the seats whose provider has a batch in it, and the feed to the mirror that proposed. Read rounds share a 3 ms tick, and what no one waits for goes after five ticks of silence. Mirrors take their own seat's word for a signature, which saves ten checks in fifteen, and gather their unsynced writes for 40 ms (768c91a).

Doubling the pace again bought 0.4 cores, so it stays at 1 ms.

## Wrong guess

The estimate was 6 cores after this change, from 25 µs a message and 50 µs a request. The profile showed 220 µs a request: on this kind of virtual machine, waking an idle processor and starting with cold caches cost more than the work. 41% was in the kernel. Fewer messages could not reach the target alone; [node-cpu.md](node-cpu.md) goes on from here.

## Not built: one round trip

A clearance takes three one-way trips, 45 ms at a 30 ms round trip, and the physical limit is two. The known ways there (Fast Paxos, EPaxos, CURP, ordering by timestamps) all need four seats of five to answer alike, and a recovery step at each election. Here the verdict and the token also depend on the place in the log, so the proposer would need the leader's answer in any case. It would save 15 ms at four providers of five, at the price of a second commit protocol under the safe-return rule. It was not tried.

## The leader's pace

Once the nodes' CPU had come down, an ordinary clearance's p99 at the peak was still a little above that of an etcd put. The index's leader gets 1,500 writes a second, so with 1 ms between its appends nearly every batch waited for the next. Halving the pace in a pool of five (e8c06d1) cost no CPU. Three runs of 7 s each, on an otherwise idle machine of 32 AMD EPYC cores, with waits in milliseconds:

| Pace | Ordinary p50 | Ordinary p99 | Cores |
|---|---|---|---|
| 1 ms | 4.10, 4.07, 3.98 | 8.51, 8.63, 8.07 | 12.9, 13.2, 12.8 |
| 0.5 ms | 3.65, 3.57, 3.60 | 8.01, 7.42, 7.83 | 12.6, 12.7, 12.9 |

The guess was that the rest of the pace held the rest of the gap. Four ways of waiting less were tried on 275aa2f, each a few lines, in four rounds of 8 s runs. A round had one new seed and a shuffled order.

| The leader appends | Ordinary p50 | Ordinary p99 | Cores |
|---|---|---|---|
| Every 0.5 ms at most | 3.67, 3.56, 3.51, 3.70 | 7.89, 7.87, 7.58, 7.76 | 12.6, 12.6, 12.4, 13.0 |
| The same, but two more at once after a pause, as a book's leader does | 3.76, 3.53, 3.43, 4.17 | 9.54, 7.93, 7.59, 9.87 | 13.1, 12.8, 12.6, 13.9 |
| Every 0.25 ms at most | 3.66, 3.57, 3.57, 3.85 | 8.13, 8.11, 8.02, 8.54 | 12.8, 12.7, 12.9, 13.4 |
| At once if its own last write is synced, else when that ends or the pace is up | 6.79, 3.85, 3.46, 3.94 | 19.75, 8.29, 7.45, 9.24 | 13.3, 13.3, 12.2, 13.5 |
| Always at once | 4.11, 3.56, 3.46, 3.79 | 10.39, 8.72, 7.60, 11.25 | 13.6, 13.0, 12.8, 13.4 |
| etcd's puts, for comparison | 4.34, 3.43, 3.38, 3.32 | 10.24, 7.05, 6.84, 6.91 | 9.5, 9.8, 9.7, 9.7 |

The host held the machine back in the first round, and somewhat in the last, so the middle two say most. In them, no option took more than 0.1 ms off the median or 0.2 ms off the p99, and having no pace at all gained nothing. So the guess was wrong, and the pace stays at 0.5 ms. The remaining 0.8 ms at p99 is elsewhere. The generator's own lateness, which is part of every wait, had a p99 of 1.6 ms beside Airpact and 0.7 ms beside etcd; how much of the gap that explains was not measured.

## One beat for writes and reads

At the peak a seat still took 1,100 appends a second, synced 950 times and sent 3,200 messages. Its read rounds ran on a timer of their own, so a query waited for three ticks: its own seat's, the answering seats', and the one that brought word of the entries that they had named. And at a 30 ms round trip a batch waited 1 ms on average, and 4.9 at p99, at its own node, because the gap between batches grew with those under way.

Now a write waits in one place (5ae450c). A leader whose appends have lately carried several batches appends every 2 ms, and a lone writer still gets the old pace. A seat that has just synced ticks up to 1.5 ms early. So one message to each seat carries its acknowledgement, its question and its answer, and all answers name the same entry. A seat now takes 440 appends, syncs 440 times and sends 2,300 messages. The gap between a node's batches follows its waiting commands, and costs 0.05 ms at the peak.

One run each, of 5 s, in a quiet spell of a shared machine:

| | Cores | Ordinary p50; p99 | Query p50; p99 |
|---|---|---|---|
| Before | 10.2 | 3.1; 7.9 | 5.5; 9.6 |
| After | 9.1 | 4.1; 6.6 | 4.9; 7.7 |

With a 30 ms round trip the ordinary median was 48.9 before and 49.6 to 49.8 after, beside 48.7 for v0.3.0, on a busier machine. So the beat costs a write up to a millisecond, for a tenth of the processor time and quicker queries. [node-cpu.md](node-cpu.md#a-third-attempt) compares other paces.
