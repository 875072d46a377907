# A second tester tries the fast paths

A tester who wrote none of them tried [routine reports](routine-reports.md), [binary events](smaller-events.md), [the book's reads from memory](book-reads-from-memory.md) and the [cheaper appends](fewer-appends.md) at 9cb0c391. The machine had 32 cores and load averages of up to 185. No answer was wrong, and nothing that was confirmed was lost. [One report was shed that should not have been](bugs/shed-under-an-unheard-flag.md).

## What was tried

| Trial | Result |
|---|---|
| Six writers and a fleet's bulk reports, while nodes were paused, killed and wiped, a provider was killed, and every node was killed with its mark lost. Once with the race detector | All 753 flights that should have remained had their tokens and details. No read at a sibling was stale, no cancelled id was filed again, and no race was reported |
| In those runs, four streams: JSON and binary, whole and as notices. Each changed node after at most 60 events, and had a decoder of the tester's own | The four had the same changes in the same order, 1,881 in one run and 1,976 in the other. No confirmed token was missing, and no change came twice |
| In those runs, a rival filed where a stray had just been reported | All 19 were refused |
| A book was lost and restored, with one node paused during the restore | A report at that node saved a newer flight's name again. A daily limit of 1 MiB then stopped filings of 60 kB, spread over three nodes, after 18 |
| On simulated time, a report at a busy node 12.5 to 20.5 s after the last, fresh or 5 s old, with and without lag | None of 68 was shed and then logged when it was sent again |
| `airpact chaos --seed 13` | Passed, with 14 faults |
| `airpact chaos --seed 12`, beside two other fault runs | **Failed**, by one answer of 5.4 s. It stalled for 8.1 s |
| Seed 12 again, beside lighter work | Passed. Its longest stall was 1.0 s |
| Seed 7101, with 15 nodes under the race detector | No wrong answer and no race. **It failed** by 157 slow answers, and a node that was not ready 45 s after the healing. Connections took up to 4.7 s to open, so the pool was probably starved. That was not traced further |

## The stall of seed 12

Three providers are clearing flights when the other two return. Their seats say that they can vote within 0.2 s, but need a snapshot before they can acknowledge anything. `core/commit_excuse.go` excuses a seat that is heard and can vote only once the leader has been replaced. So in both runs the leader gave up within a second of their return, with "seats that it hears do not acknowledge its entries".

| Seconds after the return | First run | Second |
|---|---|---|
| The leader gives up | 0.9 | 0.7 |
| The two seats have their first snapshots | 3.2, 3.9 | 2.1, 3.6 |
| The stall | 8.1 s long | At most 1.0 s |

In the first run the same node led again 3.3 s later, and returning nodes fetched up to three snapshots each. Books lost their leaders too, so the machine was starved, and timeouts stretch with that. This shows what starts the stall. That the load explains its length is an inference.

It was not changed, since that rule is what stops a lying leader from making honest seats look slow. A seat that is fetching a snapshot could perhaps be excused as one that cannot vote is. That needs an argument that a leader cannot force a seat to fetch one. `TestKnownIssueSeatsThatReturnForSnapshotsDeposeTheLeader` shows the election in the simulation.

## What was not reached

A killed process keeps its unsynced writes, so these runs tear no sync. No real pool shed a report or was driven to pace its refusals or to narrow its window. Nothing shows that a leader gathered its syncs. The Python and TypeScript readers of frames were not run.
