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
