# Hundreds of readers, each with a few areas

## The problem

[Each reader matches for itself](readers-match-for-themselves.md). That was chosen when the peak had five streams. It now has some hundreds of operators, whose areas lie all over the metro, so neither the dispatcher's cells nor a box round a reader's areas rules anything out. Every reader searched for every change. In a profile of [a burst](bursts.md), streams took 4.0 of the nodes' 20.9 cores, and 2.4 of those went on matching.

## What was built

| Change | Its own gain |
|---|---|
| **A sieve.** A change's cells are listed once, and each reader tests them against its own bits | Matching was 61% of the streams' time before, and 48% after. Those are two profiles on a busy machine, at different loads |
| **Boxes in place of a search,** up to 4,096 pairs of an area and a volume | See below |
| **A match holds sites, and not names** | In `wide-subscriptions`, copying 2,000 names for each change and stream took 0.64 of the streams' 1.47 cores. They are no longer copied |

`BenchmarkMatch`, in µs a change, with no sieve, one run each:

| Subscriptions | 8 | 30 | 200 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|---|---|
| The spatial index, or for 8 an exact test of each | 1.0 | 1.7 | 2.8 | 3.8 | 5.3 | 6.7 |
| Boxes side by side | 0.7 | 0.5 | 1.8 | 3.9 | 6.5 | 13.3 |

**The wrong guess** was that boxes would win up to 2,000, since 32 kB fit in the cache. They lose from about 500, so the index stays for large readers and for corridors.

## Not built

One match for each change at a node, shared by all readers, would cost about what one reader of 2,000 does. It was the first design, and let one operator's subscriptions delay everybody's events. With the sieve, and before the boxes, matching was 3.9% of the pool's time on separate machines, and the streams' writes to their sockets 2.7%. That is the most that it could save.

A longer pause between batches would save writes in proportion. But 10,000 streams already have a delivery p99 of 88 ms, against a target of 100.

## Neighbours and crowds

Others' clearance p99 in ms, from single runs on 32 virtual cores. Most were void, since the generator was 2 to 5 ms late.

| Case | With the sieve alone | With all three changes, and other work of the same day |
|---|---|---|
| `neighbours --nodes 1`: `wide-subscriptions` | 27 | 16 |
| `flood` | 155 | 44 |
| `dishonest-leader` | 37 | |
| At 30 ms: `peak`; `fanout`; `fanout-connections` | 79; 100; 130 | |

So only `wide-subscriptions` has come under its target. Nothing here was aimed at `flood`, and its 155 was not explained. In a profile, its plans' searches took 0.54 cores inside the 15 nodes' ordered steps.
