# What signatures and checkpoints cost

## Problem

Each node signs its batches, every seat checks them, and seats cosign a checkpoint each second, so that leading gives a provider no power over its rivals. The question is what that takes from throughput and from the wait.

There never was a version of the index's log without them, so there is no earlier version to measure. The comparison is with the same log opened as `Trusted`, as a provider's own book is: nothing is signed or checked, and checkpoints are not exchanged. Entries are still chained by hash and the index still keeps its running hash (about 5 µs a write, by [ordered-step.md](ordered-step.md)), so those costs are on both sides.

## Figures

The harness is that of [one-log.md](one-log.md) (added in 9aaa520, measured at 963cba0, removed in c6137f7): five seats in one process, 300,000 live volumes, no queries, no TLS and no real syncs. The machine was busy, with a load average of 34 to 65 on 32 cores. The two were run alternately on the same seeds. CPU is that of all five nodes and the driver.

| | Signed | Trusted |
|---|---|---|
| CPU for each write at 1,500 a second, simulated time | 696; 612; 678 µs | 307; 330; 296 µs |
| The same at 15,000 a second | 296; 308; 302 µs | 240; 257; 232 µs |
| The same flat out, real time | 261–297 µs | 236–247 µs |
| Writes a second, flat out | 42,430; 41,984; 28,752; 19,950; 44,656 | 31,673; 25,386; 48,812; 51,724; 33,959 |
| p99 at 1,500 a second and 30 ms, simulated time | 50 ms | 50 ms |
| The same in real time | 72; 69; 60 ms | 60; 63; 86 ms |
| p99 at 1,500 a second and 1 ms, real time | 14; 25; 14 ms | 14; 11; 24 ms |
| Messages for each write at 1,500 a second | 7.7–7.8 | 7.7–7.8 |
| Bytes sent for each write at 1,500 a second | 5,460–5,680 | 5,150–5,380 |

## What they say

Trust adds no message that a write waits for, and no difference in p99 or in throughput showed through the machine's noise.

It does cost CPU, and most when the pool is quiet. At the peak each node proposes 300 writes a second, so nearly every write is a batch of its own, with one signature and a check at each seat. That doubles the CPU of replication and the index together: about 350 µs a write, or half a core over the five seats. At ten times the peak, batches share the cost and it falls to about 60 µs a write, a quarter more than trusted. Flat out it is about 35 µs.

Batching for longer would save CPU at the peak, and add the same time to every clearance. That was not tried here.
