# Power cuts that wait although only a minority is down

These are open. An independent reading of 89deb96 listed them.

## Why no rule ends them

A rebooted disk cannot be told from an old copy, and the budget allows old copies at two providers and at every mirror. Take two runs.

1. E goes down. Twenty seconds later A, B, C and D lose power, and come back whole.
2. E goes down. Twenty seconds later C and D lose power, and E returns and clears a flight with A and B. E goes down again, and A and B come back on copies from before its return.

A, B, C and D have the same disks in both. If they resume, the second run loses a flight. If E may not clear with A and B, three sound providers stand still. Whatever the four log about E only chooses which run waits. A counter in hardware, which no copy takes back, would tell the runs apart.

## What was tried

A build that vacates a seat after 6 s, on real processes:

| | After 6 s | After three minutes |
|---|---|---|
| Four providers lose power 20 s after the fifth went down | Resumes | Waits |
| A provider returns after 12 s, and two others are down | Waits | Resumes |

Any delay only moves the boundary. The three minutes stay, since the second outage has no fault but crashes.

`model/away.pml` then put five rules to three demands: E clears a flight with any two others, four whole disks resume, and no flight is lost.

| Rule | Fails |
|---|---|
| Wait for E, as for the first three minutes | Four whole disks do not resume |
| Vacate E's seat, as afterwards | E does not clear with two others, which is `AProviderThatWasAwayForMinutesNeedsThreeOthers` |
| Log that E is away, and have those that it meets sync its return | A flight is lost |
| Resume if the four disks are level | A flight is lost |
| The third, with hardware that shows a disk to have gone back | None |

The fourth was also built, since it needs the least likely copies. On real processes, the four resumed. In the simulation of the second run, they cleared the lost flight's sky again, as `certified`. It was withdrawn, and `TestFourWithTheDisksOfOnePowerCutWaitForAFifthThatClearedAFlightSince` keeps that run.

## The cases

Each test's name follows `TestKnownIssue`.

| Case | Why it waits | Test |
|---|---|---|
| A provider went down in the last three minutes | The two runs above | `RebootsSoonAfterAProviderHasGoneStopThePool` |
| A liar will not answer the recovery | To the other four it is E. Going on with four whole providers loses the flight of the second run | `ALiarBlocksTheRestartAfterAPowerCut` |
| A liar will not sign a vacancy | With three signatures, a liar and two seats that miss an honest provider could unseat it, although the fourth hears it | `ALiarKeepsASilentRivalsSeatFromBeingVacated` |
| A mirror of each of two providers stays down | `model/absent.pml` finds a loss with `TWO_PROVIDERS` | `MirrorsOfTwoProvidersThatStayDownAfterAPowerCutStopThePool` |
| Two providers had just been removed | `model/departed.pml` finds a loss with `TWO_LEAVE` | `APowerCutJustAfterTwoRemovalsStopsThePool` |

The cases that came from notices [went with them](every-seat-answers.md).
