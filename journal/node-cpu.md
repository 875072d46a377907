# Where 15 nodes on one machine spend their time

## The problem

At the peak the nodes used 15 to 19 cores, against a target of two thirds of etcd's 9.6. Ordinary p99 was 22 to 34 ms against etcd's 7, and the largest node held 370 to 440 MB.

Unless a line says otherwise, each figure below is one run of `airpact bench SCENARIO --duration 8s` with a new seed, on a 32-vCPU AMD EPYC VM that ran nothing else. The generator takes another 5 to 8 of its cores. Eight seconds is short: it can miss a snapshot, and says nothing about a soak. Runs during which the host held back the VM's processors are marked or left out.

## The tail

**The first guesses were garbage collection and snapshots.** With both turned off, p99 was 1,068 ms where it had been 88, on a contended host. That pointed at memory instead: a fresh VM pays dearly for each page that it touches for the first time, and nodes, page cache and generator all grow during a run. With 40 GB touched and freed beforehand, p99 was 8.5 to 16 ms. No pair of runs on a quiet host isolates this, and e0273de came in between, so the code should get little of the credit. All later figures, etcd's too, are from a warmed VM.

## What was tried

| Change | Cores | Ordinary p99, ms | Kept |
|---|---|---|---|
| `GOMAXPROCS=32`, Go's default | 17.2, 17.7 | 11.4, 14.5 | |
| 3, each node's share (367c194) | 16.4, 15.8, 15.8, 16.2 | 9.9, 9.5, 9.6, 10.4 | yes |
| 2 | 14.6 | 12.1 | no: `contested` p99 was 196 ms |
| 1 | 9.9 | 118 | no |
| Each node pinned to two processors | 12.9 | 14.8 | no |
| 4, and huge pages for the heap | 15.7 | 8.5 | no: within the noise |
| 3, and a timer slack of 300 µs | 14.9, 14.3 | 9.7, 8.6 | yes |
| 3, and read rounds every 10 ms instead of 3 | 14.6 | 9.5 | not here: a query's median rose from 6.5 to 14 ms |
| The last two, and signatures checked by `curve25519-voi` | 12.8 | 8.7 | not here |
| etcd, with Go's and the kernel's defaults | 9.7, 9.6 | 7.3, 6.8 (put) | |

The share and the slack are settings of a local pool, and etcd was not tried with them.

- **Raw system calls on the API's sockets, and one write for each answer** (e0273de). On a contended host the runtime's monitor thread took 4.6% and 6.6% of the CPU, against 8% before; `fdatasync` still wakes it. The whole showed no gain beyond the noise. Over TLS, which was not measured, it saves a write for every 16 kB.
- **Timer slack** lengthens that thread's 20 µs naps, and the scheduler's. A process cannot set it for the runtime's existing threads when cgo is linked, so whoever starts the node does.
- **Memory** (d62652a). The live heap is about 200 MB: plans 119, of which the feed's history can keep 48 alive, and the spatial index 16. Garbage was allowed 64 MiB plus half of that, and is now allowed the larger of 96 MiB and half. The largest node fell to 312 to 334 MB at the peak, and 373 MB in a 20 s run with restarts.
- **A crowd on one area** (5790acd). Matching was 12% of the nodes' CPU in `fanout`, since each volume met 2,000 subscriptions. Identical areas now share one entry: `BenchmarkDispatch` fell from 2.5 ms to 0.17 ms. Areas that differ at all gain nothing.
- **Signatures** are 7% of the CPU at the peak and 13% in `contested`. One check takes 59 to 78 µs in the standard library, 36 µs in `curve25519-voi` with an expanded key, and its arithmetic 24 µs with a table for each key (a busy Xeon). `contested` p99 was 68 ms with the library and 128 ms without, but a later run without it gave 67.
- **Replacing `net/http`** saved about 8%: see [http-server.md](http-server.md).

## Why the CPU target is missed

No one thing is large. A profile at the peak, on a busy Xeon:

| | Share of the nodes' CPU |
|---|---|
| HTTP in all (searching 7, encoding 4, decoding 3, socket writes 3) | 32% |
| The scheduler: sleeping, waking and looking for work | 18% |
| Preparing entries (signatures 7) | 13% |
| The mesh, with the replica's core | 11% |
| Applying entries | 8% |
| Writing the logs | 6% |
| Garbage collection | 4% |

Fifteen nodes each check and apply every write, where etcd's five do no airspace work. And a node that is woken thousands of times a second pays for each wake-up and starts with cold caches: the same load took 7.7 to 9.6 cores on a machine so busy that work queued up, and 9.9 with one thread a node. Fewer wake-ups cost waiting, and the p99 row has none to spare.

## A second attempt

The server, inline sends, a cheaper index and a book that spares its third node took the nodes from 15.5, 14.9 and 15.2 cores to 12.9, 13.2 and 12.8, where etcd used 9.9. Three 7 s runs of each variant on that build, on an idle 32-vCPU EPYC:

| Variant | Cores | Ordinary p99, ms | Kept |
|---|---|---|---|
| As built | 12.9, 13.2, 12.8 | 8.5, 8.6, 8.1 | |
| The book's third node syncs each entry at once | 13.5, 13.0, 13.4 | 8.9, 9.6, 8.8 | no |
| Read rounds every 6 ms | 12.2, 11.9, 12.7 | 8.9, 9.1, 9.2 | no: a query's median rose from 6.1 to 9.2 ms |
| The kernel's default timer slack | 14.0, 13.5, 13.4 | 8.6, 8.4, 7.8 | no |
| Two threads a node | 11.1, 12.5, 10.8 | 9.6, 15.4, 9.9 | no |
| Folders in memory | 11.5, 12.8, 12.5 | 6.3, 8.0, 6.7 | only to see the disk's share |

The cost depends on the processor far more than etcd's does. On a newer EPYC, shared with other work, the same nodes used 7.6 to 8.7 cores and etcd 9.6. There, writes alone took 5.4 of the release's 8.4 cores, and the profile was as flat as before. Of 7.2 sampled cores: sleeping and waking 1.6, the mesh and the core 1.2, preparing and applying 1.0, HTTP and sockets 0.9, queries' searches 0.6, syncs 0.5, JSON 0.4, signatures 0.3.

Not built: a table for each key would make a signature check about twice as fast, for 2% of the CPU, with curve arithmetic of our own.

## The other rows

Before the timer slack, against a peak p99 of 9.5 to 10.4 ms:

| Scenario | Ordinary p99, ms | Its own figure |
|---|---|---|
| `corridor` | 17.3, 20.6 | |
| `fanout` | 12.0, 12.8 | delivery p99 28 and 30 ms |
| `fanout-connections` | 148, 23.4 | delivery p99 254 and 167 ms |
| `contested` | 71, 124 | p99 67 and 128 ms at 5,500 a second; 69% and 67% not refused |
| `handoff` | 8.8 | custody p99 13 ms |
| `restart`, 20 s | 32 | 2.1 s to serving, 2.3 s from an empty disk to voting |

In `contested` and `fanout-connections`, nodes and generator together use 24 to 25 of the 32 processors. With its folders in memory, `contested` had a p99 of 37 ms, so the one disk under 30 logs matters too. With Go's default of 32 threads a node it collapsed, to 1,566 ms.

**Unexplained:** four runs with experimental settings or a profiler attached stalled, with an ordinary p99 of 214 to 834 ms. The generator was late too, by 42 to 187 ms at p99, which suggests the VM or its disk, but that was not shown.

## The soak

Over 30 minutes at the peak's writes, nodes grew from 370 to 515 MB. The first guess was a leak in the heap, but two heap profiles 115 s apart, at over three times the write rate, differed by 5 MB, while the memory outside Go's grew by about 45. The default build links cgo, and Pebble then allocates through the C library. Built without it, nodes stayed level; [performance.md](earlier-figures.md#memory-over-time) has the figures. The two soaks were also of different commits.

## A third attempt

[One beat](message-pacing.md#one-beat-for-writes-and-reads) for writes and reads saved about a core. For the rest, separate runs differed by more than any one change. So a build that was not kept switched all nodes between variants every half second, in a shuffled order, within one run. Each figure is the median of 11 to 15 such slots. Waits are inside the node, in milliseconds, and a median of slots hides rare stalls. The host held the machine back throughout, and syncs took 0.9 ms, so only the differences count.

| Go client, no round trip | Seats' cores | Mirrors' | Write p50; p99 | Query p50; p99 |
|---|---|---|---|---|
| **As built** | 6.88 | 3.33 | 6.2; 12.1 | 4.9; 9.7 |
| Appends every 0.5 ms | 7.64 | 3.42 | 6.4; 14.2 | 5.0; 11.4 |
| Every 1.5 ms | 7.16 | 3.42 | 6.0; 12.9 | 4.7; 10.1 |
| Every 3 ms, with a tick of 4.5 | 6.20 | 3.11 | 6.1; 12.0 | 6.0; 11.7 |
| The book always appends every 2 ms | 6.97 | 3.18 | 6.7; 15.3 | 5.0; 10.8 |
| What no one waits for goes after 40 ms, not 15 | 6.88 | 3.01 | 6.1; 13.5 | 4.9; 9.7 |
| The client gathers queries for 2 ms | 6.64 | 3.49 | 6.2; 13.9 | 5.0; 10.4 |
| Two threads a node | 6.09 | 3.19 | 7.1; 25.7 | 5.6; 21.9 |
| Five | 7.46 | 3.39 | 5.8; 11.3 | 4.7; 8.7 |
| One thread at mirrors | 6.74 | 2.72 | 5.7; 13.6 | 4.7; 9.1 |
| Ordinary system calls on sockets | 6.90 | 3.45 | 6.3; 13.5 | 4.9; 9.7 |

With a plain client, the seats took 6.48 cores and the mirrors 7.87. A mirror's tick of 5 ms saved 0.3 of them, for 0.8 ms more on a query.

None of these was taken. A beat of 3 ms puts queries behind etcd's. A silence of 40 ms delays events, which mirrors deliver. A mirror with one thread would hold up the book's rounds while it saves a snapshot. Raw system calls stay: without them the pool used 0.14, 0.29 and 0.38 cores more in three such runs.

**Tables for signatures were built (737779c) and removed.** A check took 22 µs against 67 in a loop. In a node the tables are not in the cache, and checks fell only from about 0.7 cores to 0.44. Separate runs could not see it.

**Half of etcd's cores, 4.8, is missed by far.** A profile with the beat, kernel included, sampled 8.2:

| | Cores |
|---|---|
| Messages and the protocol | 2.0 |
| Serving requests, of which queries' searches are 0.5 | 1.6 |
| Preparing and applying each write at every node, in the index and the book | 1.3 |
| Sleeping and waking | 1.2 |
| Signatures | 0.8 |
| Collections, events and the rest | 0.7 |
| Writing and syncing the logs | 0.6 |

With no messages, wake-ups or syncs at all, 4.4 would remain. So no pacing can reach the target.
