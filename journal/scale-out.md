# What the next machine costs

## Problem

A provider's next machine should add nearly a whole machine. But every node holds the whole index and its provider's book, so it repeats some work for each write in the pool. [Hints](mirror-hints.md) had removed most searches. This is what was left, what else limited ten times the peak, and what was done.

An **unasked mirror** is one whose address the load generator was not given, so all its processor time is repeated work. Unless a figure says "quiet", it is from a 32-core machine at a load average of 20 to 60, and from one run. No answer was wrong in any run.

## Where a mirror's time goes

Three providers, with a 30 ms round trip. The figures are µs for each write in the pool, from one profile of 8 s each. The book is a third of the writes here, and a fifth at Larkmoor.

| | 8dd50aa; scale 10; 9,000 writes a second | ce0b36a; scale 3; 7,500 |
|---|---|---|
| Reading and preparing commands | 16 | 13 |
| The ordered step | 17 | 13 |
| The spatial index | 12 | 10 |
| Collecting garbage | 8 | 6 |
| The book's store, and counting holdings | 9 | 8 |
| Messages, both logs' files, and the rest | 42 | 17 |
| In all | 104 | 67 |

The first mirror is one of two nodes, so the book waits for its disk. The second is one of three. That and [the pacing of messages](message-pacing.md) explain most of the difference. **The guess** was that one part would be large enough for a new design to remove. None of the index's is over a fifth.

Like for like, on a quiet machine: three providers of two nodes, 9,000 writes and 10,000 queries a second, all sent to the seats, for 10 s. The later build also keeps the pool's history and each flight's timeline.

| | 8dd50aa, scale 10 | ee79661, scale 10 | ee79661, scale 20 |
|---|---|---|---|
| Unasked mirrors' cores | 1.3, 1.3, 1.3 | 1.3, 1.1, 1.1 | 1.9, 1.9, 1.4 |
| Their mean, in µs a write | 144 | 130 | 193 |
| Seats' cores | 3.3 to 3.5 | 2.7 to 3.1 | 3.6 to 3.8 |
| Ordinary clearance p99; query p99, ms | 178; 391 | 85; 111 | 262; 835 |
| Largest node, MB | 1,331 | 1,353 | 2,401 |

The run at scale 20 was the first on its machine, when fresh memory is slow. **The aim is missed.** Twice the nodes for 10% more processor time allows about 25 µs a write, which the index alone exceeds. At the best figure here, 67, fifteen more mirrors cost 15 cores on top of 42 to 51. Neither 30 nodes nor the whole load of scale 20 was run.

## Designs, by their gain

**Huge pages (8f8b7d1).** The largest flat costs were single loads from memory, in the table by id, the pages of cells and the collector. In a virtual machine each also misses two page tables. Earlier trials had found no gain, but at half the peak, or with the cost of first touching pages inside the time.

| Scale 10 | Small pages | Huge pages |
|---|---|---|
| `BenchmarkIndex -hints`, µs a write; a query | 34.4; 32.7 | 25.5; 22.9 |
| One collection of that index, ms | 301 | 240 |
| One pool, side by side: seats, seconds of processor in 8 s | 21.7 | 18.7, 18.1 |
| Their mirrors | 17.6 | 15.6, 16.1 |

Marking the heap ahead of its growth would avoid a copy. It needs a huge allocation at the start, which the runtime may clear and so touch. So the node asks the kernel to collapse what it has, after each collection. In the benchmark the first call took 9 s for 3 GB, so it has a thread of its own.

**Paying for whole pages (ff2ff59).** A third of a seat's search went to counting items exactly for the meter. A search that is made ahead needs only an upper bound.

**A hint for refusals (82311fd).** A mirror now takes its seat's word that a plan was refused for a conflict, and so searches only for its own callers, and for plans that were delayed or cleared over another. In `BenchmarkIndex -hints` at scale 4 its Prepare fell from 8.9 µs to 7.3, and in a contested cell from 4.5 to 2.1. Hints now take two bits, so they cover 32 commands of a batch and not 64. The first version also covered a full window, and the model test found a different hash: such a sweep leaves a mark in the state.

**A mirror with part of the sky** was not built. It could save four fifths of the spatial index's row, which is 12% of a mirror. But the benchmark's operators ask about the whole metro, so the Go client would have to route by place, and a plain client would gain nothing. It could not take the seat.

**Snapshots of what changed** were not built. At scale 10 there are 274,000 flights and 10,500 changes of them a second. If those fall evenly, three quarters of the index is new after 38 s, which is the gap between snapshots, so the difference is nearly the whole. A snapshot takes 0.6 to 0.8 s of processor, or about 1 µs a write. The gap had been doubled again to save half of that, at the price of up to 570 MB of log to hold and replay at a restart, by the same arithmetic. That was undone (ca75efc).

**Siblings that share one stream's matching** were not built. Matching is 22 µs a change at scale 20, once for each provider, and already runs on four processors.

**Sorting a query's volumes as plain numbers** (88591cd, removed in 40dd7aa) took 0.13 to 0.25 s of a profile, against 0.20 to 0.25. The cost is in mispredicted branches, and not in the comparisons.

## The tail

Nodes with half their processors idle had a query p99 near a second. Four causes came out of execution traces, split by tenths of a second and by what one goroutine was waiting for.

1. **Admission took a stall for a costly operator** (bacff80). Three turns of 8 ms were enough, and a stall hits all running turns at once. The operator then had a quarter of the processors just when it was behind. Logging the changes showed nodes in that state for most of a noisy run. The measure is now a plain mean of 256 turns, and ignores those during a collection. A shared query also went to the back of the line for each of its areas.
2. **The ordered step waited for goroutines that had no processor** (581f188). A reader that slept in the index's lock was handed it while in the run queue, and the step waited for the hash's mixer after 128 changes. Together those took 10 to 30% of the step's time under load, and are rare in the next trace. Readers now wait outside the lock. Yielding alone doubled their spinning on a starved machine, so they nap (91181f1).
3. **Turns took every processor during a collection** (2087db2). A turn is handed straight to the next, ahead of the run queue, so the one processor that they leave free matters. The collector took it.
4. **A stream waited behind all new queries for each turn,** and made only 32 KiB in one, which at scale 20 is about 25 events.

**Then the seats were the limit.** On separate machines of 8 cores at scale 10, build 91181f1 had a clearance p99 of 119 to 140 ms by class, a query p99 of 98, and an event p99 of 79 with no resync, in 1.49 GB a node. Seats were 75 to 80% busy and mirrors 50%. A seat's collection took 300 to 450 ms every 3 s, against 80 when it was idle, and filled all its processors. The Go client now spares a seat that is busier than a mirror at work (c9bb697). Those machines had become too noisy to judge that, so it rests on arithmetic and a test.

On one quiet machine, with three providers of two nodes, all 15,000 writes a second of scale 10 and 15,000 queries, 8dd50aa collapsed: 40,756 requests failed. It was the first run on that machine. The build before causes 2 and 3 were mended (0138e96) failed none, with a p99 of 624 ms on a machine that was full.

## Events

The matcher's own grids gave way to the index's `space` (ed7e08c). That was twice as slow at first, since its search reads each candidate's plan ahead. Matching by handle (6446fb6) is close, and is 100 lines shorter than the grids.

| `BenchmarkMatch`, µs a change, side by side | Own grids | `space` | By handle |
|---|---|---|---|
| Scale 1 | 4.5 | 11.4 | 9.2 |
| Scale 10 | 9.8 | 43.2 | 13.9 |
| Scale 20 | 18.7 | 45.3 | 21.7 |

A crowd of 10,000 streams was all at the seats, because the Go client prefers them, and its round of 160 ms was there to spare the writers. Streams now go to the other nodes, and the round is 60 ms (ce0b36a). A profile then showed two thirds of a delivery in matching one area through cold tables, and in encoding the change again for each reader (b14d1a6).

Quiet machines, 15 nodes, 6 s each, p99 in ms. The runs before each semicolon are of 0138e96, and those after it of ee79661, on another machine.

| | Delivery | Ordinary clearance | Nodes' cores |
|---|---|---|---|
| `peak` | 36, 36; 37 | 9.6, 9.6; 13.0 | 8.4, 8.5; 9.4 |
| `fanout` | 37; 37 | 12.2; 10.0 | 9.1; 9.5 |
| `fanout-connections` | 115, 88; 88, 88 | 10.3, 15.2; 10.6, 12.8 | 12.0, 13.0; 11.8, 13.1 |
| The same, 8dd50aa | 257 | 13.1 | 14.6 |

Delivery to 10,000 streams met its aim of 100 in three runs of four. The writers' aim, a rise of 10% at most, is smaller than the spread between runs of the peak alone, so these runs cannot show it. On one machine the crowd's sockets and the generator's readers take 4 to 6 more of the same 32 processors.
