# A swarm of strays makes work for every rival (open)

**Found by** independent testing on real processes.

**How it showed.** One operator's 3,000 drones, 12 m apart, all reported from outside their plans, within its rate. On a busy machine a rival's median filing rose from 6 ms to between 39 and 373. We ran it again with 15 nodes on one machine of 32 cores, at load averages of 79 to 99:

| The drones | Cores, all nodes | A rival's median filing |
|---|---|---|
| Punctual | 1.9 | 10 ms |
| Astray | 12.3 | 516 ms |

Every filing was cleared. How much of that wait would remain with a machine for each node was not measured.

**Cause.** Each report moves a hazard, and every node searches under that for its own flights. The search passes every other drone and hazard, so the work grows with the square of the swarm. A rival's node took 0.56 of a core, of which those searches were 61%: 33% for the tracker, and 28% for timelines. Applying the log was 18%. The searches run outside the ordered step, on three goroutines, so they delay filings by taking processors.

**What would fix it.** None of these was built.

| Option | Why not yet |
|---|---|
| A second spatial index, of a provider's own flights | It would spare rivals, but not the swarm's own provider. It costs every filing and much memory, and a flight that it missed would never be flagged |
| Pausing between searches | It delays a true flag, which matters more than a filing's wait |
| Refusing or slowing the reports | A stray's hazard must follow its drone |

**Test.** `TestKnownIssueASwarmOfStraysMakesWorkForEveryRival` counts the tracker's work. One stray among 300 costs a rival 16 times as much as one among 10.
