# Keeping the ordered step short

## Problem

Every command passes through one goroutine on every node. At ten times the peak it has 66 µs for each write, over 3 million volumes, while the node answers about 13,000 queries a second.

`BenchmarkOrderedStep` (`-benchtime 100000x`) replays a recorded log flat out: 30% new, 40% changed, 30% cancelled, and 0.5% corridors of 200 to 2,000 volumes. Three flights in ten leave from hubs, and 2% of commands are refused, which is fewer than in a real peak. Commands are prepared 600 ahead. Four goroutines query, and a fifth pages through the whole metro. Every outcome and the final hash are checked. Each run has a new seed.

## Options

Three runs each, alternately, at 3 million volumes, on 32 shared cores with a load average of 34 to 123.

| Design | Writes a second | Median Apply | p99 Apply |
|---|---|---|---|
| Search again in Apply (a one-line patch, not kept) | 8,917; 12,358; 12,142 | 40–43 µs | 0.6–1.5 ms |
| Search ahead, with one lock over everything (fda3a16) | 10,211; 11,804; 8,696 | 39–48 µs | 0.5–1.0 ms |
| Search ahead, and the spatial index trails (8971d1d) | 33,600; 50,123; 40,506 | 13–14 µs | 66–174 µs |

The slowest single Apply of the chosen design was 10 to 19 ms; its cause was not separated from the machine's load. At 300,000 volumes it carried 67,012 writes a second.

## What was wrong with the first design

The guess was that the search was the cost. So Prepare searched, and Apply compared the plan only with those that had entered since: a ring of recent plans, each with a small tree of bounds. That recheck is indeed cheap, under 2 µs in the profile. But the step carried only 11,500 writes a second. The profile showed 33 µs of CPU in 87 µs of wall time. The rest was waiting for the write lock, behind hub queries and behind readers that Go's RWMutex had handed the lock while they were still asleep.

Spinning on that lock did not cure it. The median fell from 45 to 27 µs, but the one run, on a busier machine, carried 7,276 writes a second: the writer still had to sit out every search.

## Choice

The ordered step no longer touches the spatial index. It queues moves, which another goroutine makes 64 at a time. A search finds what had arrived by the spatial index's mark, and makes up the rest from the ring: the same catch-up that Apply already did. Queries stay exact as of one cursor. The step settles the spatial index itself only when it must search, as when a window's slot was taken.

The remaining lock is held for one look-up or one change, and there spinning pays. Run side by side at a load average near 60, it carried 27,431, 44,200 and 41,218 writes a second, against 21,781, 31,301 and 29,388 for a plain RWMutex.

## The rest of the state

Entries are in a copy-on-write B-tree by id, which gives snapshots, paging and metro-wide queries with no lock held. The hash is LtHash over the entries. It costs about 5 µs a write, now the largest part of the step. Recent verdicts are kept by the second and dropped whole, so they need no deletes and no rehashing.

| `BenchmarkState` | 300,000 volumes | 3 million |
|---|---|---|
| Prepare, ordinary flight | 11 µs | 16 µs |
| Query, 1 km² and 10 minutes, one in five at a hub | 2.8 µs | 25 µs |
| Metro-wide page of 10,000 volumes | 3.9 ms | 5.0 ms |
| Hash, with no writes since the last | 7 µs | 8 µs |
| Capture a snapshot; write it | 31 µs; 24 ms | 56 µs; 549 ms |
| Restore | 181 ms | 1.9 s |
| Verify | 78 ms | 731 ms |

Expiry was a second B-tree, which cost 1.9% of the nodes' CPU in `contested`, all in cache misses. It is now a heap whose slots know their places (ba7e251). Reading 16 plans ahead took a snapshot of 3 million volumes from 340 to 159 ms, in one run of each (909af7a).

## Large plans

Entries are applied in order, so all wait for a large one's Prepare. Three things made that long.

| Plan, among 300,000 volumes | Held up every node for | Now |
|---|---|---|
| A ring of 10,000 vertices round the metro, for three weeks | 320 ms | 4 ms: cells far from the outline are skipped (a40519b) |
| A solid polygon, 11 km across to the whole metro | 6 to 260 ms, to be refused | Over 8,192 candidates, only its own node judges it (4b0fb57) |
| 2,000 volumes entering the spatial index | About 1 ms, for searches | The lock is let go every 256 volumes (15c624a) |

A refusal that never enters the log fences nothing, so a delayed first try could land after it. The older screen for near misses had that hole. The node now proposes an invalid commit with the same id, which costs nothing, fences, and serves as the read barrier. Older releases give it the same verdict.

Two ideas were measured and not built. A corridor costs about 0.7 µs a volume to prepare and as much to screen, so handing the screen's search to Prepare would save one node of 15 about 0.2 ms for a usual corridor, and at most 2 ms. Splitting Prepare between goroutines would save less than that, and only where cores are idle.

## The write rate

The log's `TooFast` was answered with 429, which promises that nothing was proposed. A check before proposing cannot be enough, because a provider's nodes share one allowance and each sees it a round late. Answering 504 to all would be true, but would put every excess write in the log. So a node admits only as many writes at once as its share of what is left, and one that still loses waits and is proposed again. Without the share, each of three nodes could admit the whole allowance, and two thirds of the writes would wait.

## What is not bounded well

A search stops at 262,144 overlapping pairs, which is the same on every replica. `BenchmarkCostliest` puts that at 0.2 s for circles. Near misses cannot be counted by a replicated rule, because the candidates depend on each node's spatial index. 4,000 circles that each just miss 4,000 stored ones take 1.0 s (0.6 s while plans kept their points), and the cost grows with what is stored there. So an honest node screens such plans before proposing them (`Index.Screen`), and a dishonest provider can still stall the log with them.

Counting pairs whose boxes meet would be the same on every replica, but would not cure it. The spatial index rounds to a second and a metre, so volumes can be made candidates without their boxes meeting. And any limit on one command still allows 0.2 s for each of thousands a second. A cure needs a coarse measure of work that no tree's shape affects, charged against the provider's rate. That is a new edition's rule, and has not been built.

## Can the tests fail?

Each of these was removed in turn.

| Removed | Caught by, among others |
|---|---|
| The token check | `TestRefusalListsOnlyTheMissedToken`, `TestAgainstBruteForce` |
| The fence on delayed tries | `TestDelayedFirstTryCannotLand` |
| The check for a repeated request | `TestRetryLearnsTheOutcome` |
| The recheck of recent plans | `TestOverlapInTimeIsHalfOpen` |
| Noticing that a window's witness has left | `TestVerdictsDoNotDependOnWhenPrepareRan` |
| A query's check for versions newer than its cursor | `TestQueryIsOfOneMoment` |
