# Can the tests fail?

A fault test that passes proves little until it has been seen to fail. So each safeguard was removed in turn from c4dba26, by a build overlay that was never committed, and three things were run:

- the default tests of the packages around it, which include 24 simulated schedules;
- 300 simulated schedules, where the simulation runs that code;
- `airpact chaos --seed 41 --duration 45s --scale 0.002` on 15 nodes, once.

With nothing removed, all three passed. The machine was busy throughout.

| Removed | Default tests that failed, among others | Schedules that failed, of 24; of 300 | Chaos |
|---|---|---|---|
| The log's fsync | `TestCrashOrFullDiskAtAnyPoint` | 16; 213 | missed |
| Asking the store to sync | only the schedules | 9; 110 | not run |
| Reporting a write only after it is made | **none** | does not run it | missed |
| A read's wait for what the seats hold | `TestOneLiarCannotServeAStaleRead` | 21; 273 | caught: 112 stale reads |
| All of `Replica.Barrier` | `TestEveryNodeWritesAndSeesEveryWrite` | does not run it | stopped at set-up: a new subscription was not found |
| An area query's barrier | only `TestANodeThatIsCutOffSaysSo` | does not run it | caught: 2,129 stale reads |
| The provider's barrier on the index | `TestAStaleNodeGivesNoStaleAnswer` | does not run it | caught: 71 stale reads |
| Safe return: the whole mark check | `TestAPoolReturnsFromLosingPowerAndADisk` | 4; 56 | caught, by an alarm only |
| Safe return: the mark's serial number | only the schedules | 1; 19 | missed |
| Safe return: the fence | the schedules | 2; 15, all by an alarm | caught, by an alarm only |
| Safe return: the floor | only the schedules | 3; 25 | missed |
| The token in `If-Match` | `TestOneOfManyConcurrentChangesWins`, `TestRetryLearnsTheOutcome` | 0; not run | caught: 135 histories not linearizable |
| The tokens in a key | `TestAgainstBruteForce`, `TestRefusalListsOnlyTheMissedToken` | 0; not run | caught: 963 wrong lists or proofs |
| The ledger's batch numbers | `TestReplayedBatchesApplyOnce` | 22; 252 | missed |
| The index's fence on late tries | `TestDelayedFirstTryCannotLand` | 0; not run | caught: 16 late requests landed |

The alarm is that of a leader announcing a commit past the end of a seat's log: a symptom, with no wrong answer in that run. The model in `core/model` has removals of its own (`TestEachPartOfTheRuleIsNeeded`).

## Gaps, and the tests that close them

Nothing noticed a node that answered before its disk did. The simulation stands in for the goroutines that do that, and a killed process keeps its unsynced writes. Three parts of the safe return were caught in only 5% to 8% of schedules, so any change of timing could have left the default 24 with none. These tests (7610e0d) pass as the code stands, and fail as shown.

| Removed | Test | Fails with |
|---|---|---|
| The wait for the disk, or the fsync | `TestNoAnswerComesBeforeTheSync` | an answer while the sync is held up |
| The mark check, or its serial number | `TestTheMarkKeepsARolledBackDiskFromVoting` | a stale read |
| The floor | `TestTheFloorKeepsAReturnedSeatFromElectingAShorterLog` | two histories |
| The fence | `TestTheFenceVoidsAnAcknowledgementThatWasForgotten` | a stale read |
| An area query's barrier | `TestAQueryAtALaggingNodeShowsWhatAnotherCleared` | a missing flight |

The fence needs a narrow case, which no random schedule turned into a wrong answer. A seat acknowledges an entry that the leader's own disk has not yet taken, and then loses its disk. When it asks the others what they hold, no one has the entry. The leader's write then finishes, and it counts the forgotten acknowledgement.

"The read barrier" is also not one thing. There were 18 calls to it, and with each removed in turn, ten left their package's tests passing. Eight now have a test (439227a): the standard's reads of subscriptions, searches and availability; getting, listing and streaming a subscription; gathering a receipt; and repeating a removal.

## What is still not caught

- Two barriers in the provider's upkeep have no test that fails without them: before it moves the mark of a book that has lost writes, and before a sweep deletes drafts.
- Chaos cannot see a missing fsync, since its power loss kills processes and removes marks but leaves the page cache. Only the simulated disks, and real power cuts, can.
- Chaos missed the batch numbers. In the simulation, the index's fence turned a second copy into `Superseded`, which is the likely reason.
- Chaos missed the floor and the mark's serial number in its one short run. Longer runs were not tried.
