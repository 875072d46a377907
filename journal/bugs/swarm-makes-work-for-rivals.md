# A swarm of strays makes work for every rival

**Found by** independent testing on real processes.

**How it showed.** One operator's 3,000 drones, 12 m apart, all reported from outside their plans, within its rate. On a busy machine a rival's median filing rose from 6 ms to between 39 and 373. We ran it again with 15 nodes on one machine of 32 cores, at load averages of 79 to 99:

| The drones | Cores, all nodes | A rival's median filing |
|---|---|---|
| Punctual | 1.9 | 10 ms |
| Astray | 12.3 | 516 ms |

Every filing was cleared. How much of that wait would remain with a machine for each node was not measured.

**Cause.** Each report moves a hazard, and every node searches under that for its own flights. The search passes every other drone and hazard, so the work grows with the square of the swarm. A rival's node took 0.56 of a core, of which those searches were 61%: 33% for the tracker, and 28% for timelines. Applying the log was 18%. The searches run outside the ordered step, on three goroutines, so they delay filings by taking processors.

**An attempt.** We turned the tracker's search round. A provider with at most 256 live flights compared each moved hazard with the box and times of each of its own, and searched nothing.

| A stray's cost to a rival with one flight, in counted work | Among 10 | Among 300 |
|---|---|---|
| Before | 20 µs | 322 µs |
| With the rule | 21 µs | 21 µs for each of the 62 changes that its queue still held |

The test passed once it was given two more turns to empty that queue. But the cheap comparisons no longer made the tracker skip a swarm's queue, so a rival's stray waited behind it. `TestAStrayIsToldInAFewTurnsWhoeverElseHasASwarm` failed, with three turns where two are allowed. It also did nothing for a provider with more flights, for timelines, or for the swarm's own provider. It was withdrawn, since a flag that comes later is worse than a filing that does.

**Fixes that were left to try.**

| Option | Why not yet |
|---|---|
| A second spatial index, of a provider's own flights | It would spare rivals, but not the swarm's own provider. It costs every filing and much memory, and a flight that it missed would never be flagged |
| Pausing between searches | It delays a true flag, which matters more than a filing's wait |
| Refusing or slowing the reports | A stray's hazard must follow its drone |

**Fix.** Each node searches a spatial index of its own flights alone: see [news beside a swarm](../news-beside-a-swarm.md#a-second-spatial-index-after-all).

**Test.** `TestAStrayCostsARivalNoMoreInALargeSwarm`.
