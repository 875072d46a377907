# One word for each item, and fewer collections

## The problem

The whole peak ran on 15 machines of 7 cores. Scale 6 had a p99 of 224 ms, and scale 10 collapsed. In the merged profile at scale 6, what every node repeats was spread thin:

| Part | Share of the nodes' time |
|---|---|
| Searching the sky, for writes and queries | 9.1% |
| Changing it | 3.0% |
| Marking, write barriers and sweeping | 9.3% |
| Allocating | 5.3% |
| Asking for huge pages | 2.3% |
| Sorting queries' answers | 1.0% |

Marking took 6% of the wall time. During it, two marking threads, the barriers, the usual load and the network added up to about 6.5 of the 7 cores. That is the likely cause of the bursts in the tail, but no trace was taken.

## The search

[unread-flights.md](unread-flights.md) had turned buckets down, since they would need another price and so a second search for old logs. **That was a wrong guess.** The price counts the items of a cell by the period in which they start, the items that meet a run, and the candidates. Any layout that can count those will do. So there is one search, and no gate. Over 3,000 searches of random skies, and 6,000 of the peak's, the old and the new charged exactly the same.

- A page now holds one **epoch** of a cell, which is nine minutes for a short volume. A crowded epoch is still split by place.
- Each item has a **tag**: its eight sides in seven bits each. One subtraction tests it, and a cache line holds eight. A search reads an item only if its tag passes.
- A cell's directory is four bytes a page, and a page's bounds are one more tag.
- The processor's own prefetch instruction replaces loops of plain reads. A read cannot come before a cell's lock, and a prefetch can. The table of handles keeps each plan's address as a number, so a plan is asked for without waiting for its slot.

A scratch program replayed the peak's plans and queries against the spatial index alone. It had 3 million volumes on huge pages, and wrote over a megabyte between every 20 operations. The builds ran side by side on a shared machine, once each. These are µs of processor time for each write or query.

| | Search | Insert | Remove | A query's search | Pages |
|---|---|---|---|---|---|
| Before | 14.0 | 3.7 | 4.3 | 16.1 | 160,000 |
| Epochs of 4.5 minutes | 8.9 | 3.5 | 3.2 | 12.0 | 215,000 |
| **Of 9 minutes** | 8.3 | 3.6 | 3.5 | 10.9 | 130,000 |
| Of 18 minutes | 8.7 | 3.9 | 4.2 | 10.8 | 93,000 |

Tags alone, with plain reads and the shortest epochs, took a write's search in `BenchmarkIndex/peak` from 17 µs to 12. The cost is about 25 MB at scale 10, since a tag adds a quarter to an item.

**A cliff, found by reading.** A search that is made ahead may pay for whole pages, and a page now spans more time. In a crowded cell that could be three times the true price, which would have sent commands to the ordered step for an exact search. Past 4,096 items a cell is now counted exactly.

A query's answer is now dealt into piles by the first bits of each id, and only the piles are sorted. That was not timed apart.

## Huge pages were asked for again and again

After each collection a node asked for every page of its heap. The guess had been that this is free for a page that is huge already. It takes 0.18 ms, against 7.6 for a page that must be copied. With 600 pages and a collection every 2.5 s, that matches the 2.3%. A node now asks for each page once, and for 16 old ones after each collection. It also covers the gaps between objects: one node had only 895 of its 1,273 MB on huge pages.

## Collections

Two fifths of marking is three cache misses for each flight, all in the runtime's own tables: the page's span, the span, and its mark bits.

| Option | Why, or why not |
|---|---|
| Flights in slabs | Not built. Only the collector knows when the last reader has gone, and a flight of the peak lives half a minute, so slabs that are never used again thin out at once |
| Hiding flights' pointers, and keeping one table of them by address | Not built. The misses would be shared, but one slip would show a reader freed memory |
| Huge pages for the runtime's tables | No gain in a model of 320,000 flights: 137 to 200 ms a collection, against 98 to 174. The tables are too scattered for most of them to move |
| One marking thread in place of two | Not tried. The runtime has no setting for it, short of changing `GOMAXPROCS` round the start of each collection |
| **Collecting less often when busy** | Built |

A node may collect at 96 MiB of garbage plus a fifth of its large heap, as before. But it now waits for 20 times as long as the last collection took, or until that fifth has become a half. So a quiet node and a small one are as they were. **A busy node at scale 10 collects half as often, and holds about 270 MB more.** That gives up the aim of 1.6 GB for the sake of the p99.

Less garbage came from many small changes: a command's reader, the hash's state, a shape's runs, a list of peers, and two lists that grew by doubling. By the profile they were about a twentieth of all that a node allocated.

## Whole pools

This is `bench peak --providers 3 --nodes 1 --scale 10 --bare --writes 10000 --queries 36000 --subscriptions 20000 --round-trip 30ms --duration 15s --node-cores 21`, on a quiet machine of 32 cores. One build had all the changes on this page, and the other was the same with those reverted. They took turns. No run was void, and no request failed.

| | Nodes' cores | Worst-class p99, ms | Query p99 | Largest node, MB |
|---|---|---|---|---|
| Without | 11.47, 11.15, 11.20 | 113, 82, 82 | 246, 120, 138 | 1,806, 1,746, 1,786 |
| With | 9.93, 10.17, 9.98 | 68, 79, 72 | 73, 100, 86 | 2,024, 2,082, 2,019 |

That is 11% less processor time, for 260 MB more. The changes were not timed apart in a pool, and this load has no reports. A search of a whole metro took 10 to 30% longer in three of four single runs of the spatial index's own benchmark.

## What is left

- **A write costs a node far more than the aim of 16 to 25 µs, and over 4 kB.** No step is a tenth of it now. Decoding, weighing, the shape, the hash and the table of ids are each 1 to 2% of a node.
- **A search that verdicts count opens about a third more cells than it needs,** only to count them.
- **Signatures are 0.17 cores at a seat.** Checking an append's together might halve that, but would be slower for the first of them.
