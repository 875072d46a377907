# Why ten times the peak collapsed

## Problem

The first run at scale 10, on 15 machines of 8 cores with a 30 ms round trip, answered almost nothing, with nodes at under 3 cores. With queries cut to 20,000 a second it was no better: 99,520 of 152,622 ordinary plans failed, the mesh dropped messages from full queues, the leader was deposed, and three seats accused honest leaders of censoring. Yet the preload had just put 22,000 flights a second through the same log. So the pool had the capacity, and something kept it down once it was behind.

## Causes

Three mechanisms each turned a delay into more work.

1. **Resending.** After 300 ms without an answer, a node resent every pending batch to the leader and through all four other seats, every 300 ms. The leader remembered a batch for only 300 ms, so the copies entered the log too.
2. **Preparing too early.** Overlap searches ran when an entry arrived. The index can bring a search up to date across 4,096 changes, a fifth of a second at this rate. Past that it searches again in the ordered step, which carries about 10,000 writes a second: fewer than were arriving.
3. **Watching the clock.** A seat blamed the leader if a relayed batch had not landed after three timeouts. A congested leader fails that test too.

## Choice (ae6b33f)

- A node is stalled only if none of its batches has landed for a timeout. It then resends the oldest alone. The leader remembers batches for as long as they can be resent.
- Entries are prepared at most 1 MiB ahead of the machine.
- A strike against the leader needs it to have answered a round that began after the batch was forwarded, and its log to lack the batch. A slow leader answers late as well.

| Scale 10, 20,000 queries a second, one run each | Failed requests | Ordinary p50 | p99 |
|---|---|---|---|
| Before | 288,513 | infinite | infinite |
| After | 0 | 73 ms | 2.8 s |

What was left of the tail came from nodes whose machines were short of CPU and fell behind the log. [performance.md](../docs/performance.md) has the present figures.

## Wrong guesses

The first suspect was the network, since CPU was idle. The second was the ordered step, which the profile put at 0.3 cores. Neither was the limit. The simulation could not have shown this: its links have no bandwidth and its machine no cost.
