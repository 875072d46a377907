# One log, or a log for each region

## Problem

One log puts every write through one leader and one ordered step. A log for each region would spread both, and let a provider clear its own flights as leader. But one flight in five crosses a boundary, and those need an atomic commit across logs.

## Experiment

`internal/sim/tradeoffs` (added in 9aaa520, measured at 963cba0, removed in c6137f7) runs real replicas and real indexes in one process: five providers of one node each, a 30 ms round trip, 300,000 live volumes and the benchmark's own plans. Between 19% and 22% of writes crossed. Messages stay in memory and logs are on a memory file system, so TLS and syncs are left out. Every query is checked for freshness, and at the end every standing plan is filed in one new index, which must refuse none.

The regional design got every advantage:

- Each region's log is led by its own provider, and a flight is filed by the provider of the region where it starts. Every log has a seat at all five providers, since any two may fail.
- A crossing flight places holds in all its regions at once, logs the decision at home and is answered. The other logs are told afterwards.
- A hold is a plain commit that replaces the old plan, and a confirmation costs the index nothing. Plans are split by region before the clock starts. There is no recovery from a dead coordinator, and no pool time.

The machine was busy (load average 28 to 65 on 32 cores), so waits were taken in simulated time, in which work takes none. Ranges are over three seeds, run alternately. CPU is that of all five nodes and the driver, on one thread.

| At 1,500 writes a second | One log | A log for each region |
|---|---|---|
| Local flight, p50 / p99 | 47 / 50 ms | 32 / 47 ms |
| Crossing flight, p50 / p99 | 47 / 50 ms | 78 / 82 ms |
| The same, if answered once all holds are in | | 47 / 49 ms |
| Commands for each write | 1 | 1.5–1.6 |
| Messages for each write | 7.7–7.8 | 16.1–16.9 |
| CPU for each write | 612–696 µs | 886–1,175 µs |
| With 20,000 queries a second: query p50 / p99 | 35 / 37 ms | 35 / 38 ms |
| With those queries: messages a second | 16,400–16,500 | 49,400–50,000 |

| At 15,000 writes a second | One log | A log for each region |
|---|---|---|
| Local flight, p50 / p99 | 48 / 50 ms | 33 / 47 ms |
| Crossing flight, p50 / p99 | 48 / 50 ms | 80 / 83 ms |
| Messages for each write | 1.2 | 4.1–4.3 |
| CPU for each write | 296–308 µs | 576–601 µs |

By the real clock at 1,500 a second, p99 was 60, 69 and 72 ms with one log. With regional logs it was 49 to 52 ms for local flights and 94 to 103 ms for crossing ones.

## The most writes a second

Real time, 6,000 writes kept under way, no queries, and 16 threads for all five nodes. Five seeds:

| | One log | A log for each region |
|---|---|---|
| Writes a second | 42,430; 41,984; 28,752; 19,950; 44,656 | 36,899; 10,346; 14,103; 23,172; 44,792 |
| CPU for each write | 261–297 µs | 328–636 µs |
| Ordered step of the busiest log, for each write of the pool | 15–27 µs | 6–13 µs |

These rates follow the machine's other load more than the design. An earlier set, at a load average of up to 160, ran from 8,570 to 61,784 with one log. The regional design does halve the ordered step, so on machines of its own it may well have the higher ceiling. That was not measured, nor was either design at 3 million volumes ([ordered-step.md](ordered-step.md) has that step alone).

## Choice

One log. It carried more than the 15,000 writes a second of ten times the peak in all five runs, and what counts is the p99 of the worst class: 50 ms against 82, where the target is 75. Regional logs win 15 ms at the median of local flights. They cost twice the messages and about half as much CPU again at the peak, because every node still applies every write, while batches, signatures and read rounds are split five ways.

Answering once all holds are in would draw level at 49 ms, and no better. The outcome would then be written nowhere, and anyone who met a hold would have to work it out from rivals' logs.

## What went wrong

- The first prototype cleared two flights into the same sky, and the final check caught it on one seed. A pad just outside the metro's edge went to a default log, and a leg across the edge went to its region's. Regional logs must divide up the whole Earth, and redrawing a region would move reservations between logs. One log has neither problem.
- Under the flood, undoing a hold sometimes found the flight's old plan taken: once in each of three runs, and 58 times in an earlier one. A real design would have to hold both plans until the decision.
- The local p99 is 47 ms, not the 32 of the median. A flight's provider is fixed when it is first filed, so a plan that lies wholly in another region goes through a rival's leader.
