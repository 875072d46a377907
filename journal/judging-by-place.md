# Judging by place

## The problem

With several load machines, each judged its own answers against the writes of all. So each held every write and built the whole sky, and adding machines made none of them smaller. At scale 20 each needed 32 GB.

## How much a share needs

A plan is in 1.1 to 1.5 shares. But the checker reasons about a flight's whole story, and half of all changes take a flight somewhere new. This is the part of all volumes that a share needs if it takes whole flights. It is from schedules of a minute, at scale 2 and 0.2, with a margin of 800 m.

| Shares | The peak: mean; busiest | The nation |
|---|---|---|
| 5 | 33%; 36% | 23%; 24% |
| 10 | 23%; 27% | 13%; 16% |
| 20 | 15%; 21% | 7%; 11% |

That is enough. Judging single versions would do better, but every rule would have to change.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Split the load by place, so that nothing moves | A part must sit by its provider. Keeping a provider's queries to one place would flatter its caches |
| Judge each flight at one share, which fetches all that it touches | A flight's plans are scattered, so by estimate that is nearly everything |
| Send a flight to every share that it touches, and judge each machine's answers there in turn | It keeps each machine's own clock exact. But a share then builds its sky once for each machine, which with ten is over twice the work of building the whole |
| **The same, with all machines' answers judged together** | Kept |

The price is that every time is widened by half of the clocks' skew, which is a little over 1 ms at the least. Two calls from different machines have the same doubt as before. Two from one machine now have it too. A run from one machine is not split, and stays exact.

## What does not stay in one place

- **A refusal** names what is in its way, which may be at a corridor's far end. So the machines first tell each other which reservations each share names, and those flights go there as evidence. A filing that got no answer has no name to be asked for, so it goes everywhere.
- **The order of a stream** runs across places. Each share sends back when the versions that a stream heard of began and ended, and the machine that read the stream judges its order.
- **A stream's gaps** are judged up to its last event. A share whose events were all lost would see an empty stream, and find nothing wrong. So each share also gets a stream's last eight plans.
- **A token** must be unique, so each machine checks all that it saw.
- **A departure window** is right only if every earlier slot was blocked somewhere. No scenario that can be split has one, so such a history is refused.

The checker's planted faults run again with the street cut at seven places, and must give the same verdict and the same totals. Taking out the evidence, the last eight plans, the order or the margin each fails a test. A violation can be counted in more than one share.

## Measured

Five parts of two threads each, on one busy machine. Memory is the most that a part's whole process held.

| Writes | | Seconds to judge | MB |
|---|---|---|---|
| 41,000 | Before | 1.1 to 1.3 | 336 to 350 |
| | By place | 1.7 to 1.8 | 237 to 314 |
| 115,000 | Before | 4.5 to 5.0 | 877 to 884 |
| | By place | 3.1 to 3.3 | 510 to 608 |

A small run is slower. Nothing larger has been measured.
