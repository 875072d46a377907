# A drone keeps its place until it reports from later

This replaces [where a drone is](where-a-drone-is.md), [sky that a drone may be in](sky-a-drone-may-be-in.md) and [whom a hold stops](whom-a-hold-stops.md).

## The problem

In 280435f a rival could be cleared onto a drone, or just beside it, in nine scripted ways, several with no fault at all: a cancellation while hovering, a repeated report, a slow change of plan, a report with no fix. Ten more known issues were about pads and holds. Three causes lay under them all.

- The index guessed from heights whether a drone was flying. A parked drone and a low one send the same numbers.
- Each of three kinds of hold was *derived* from the plan and the newest report, so every change of either had to be checked against every hold.
- Holds were dated in pool time, so a leap freed them.

Every report was also a write.

## Options

| Option | Result |
|---|---|
| Patch the holds again | Tried in f2f908c0. It changed 47 files by 2,144 lines with its tests, and listed over ten new known issues about reports, holds and clocks. Taken out |
| Keep positions only at the provider, as ASTM F3548 does | Nothing protects a drone while its provider is down. Not built |
| Store the sky that a report claims, and let only a later report free it | Chosen. The argument is four sentences, at the top of `index/place.go` |

A report now says `ground` or `airborne`, and must have a time. That breaks old clients, and is what makes the rule possible.

## What the model found

The rule came with a model: a row of cells, two drones, late, lost, tied and repeated reports, stalls, slow changes of plan, cancellations and wrong clocks. I added declared volumes, declaring `activated`, kept overlaps and the first three changes below. It passed 12,000 schedules with 22 million rival requests. Of 15 planted mistakes 14 failed, in 3 to 876 schedules of 1,000. "Keeps false dates" did not, since a place's window no longer has a start. Custody and standard intents are not in the model. Neither frees a place, and an intent meets places through the same commit.

## Where the build differs from the first design

| Design | Built | Why |
|---|---|---|
| A window has a start and an end | Only an end | The proof uses only the end. A late report that an existing place holds now needs no write |
| A ninth place gets 429 | From the fifth, a place stands for no later report | A drone that flies off fast and reports often would fill eight windows. Now only ties can |
| A report needs no write if a place agrees on `astray` | That matters only for the newest report, and only the newest place stands for it | A drone that strayed and came back within its first window would have stayed nonconforming |
| A wide volume gets a cylinder, booked by that volume | The cylinder stands only for positions inside that volume | It sticks out. A report from a neighbouring volume that ends sooner would have been answered by a booked place that the plan did not hold |
| The window is 15 s | 14 s | Silence counts from the last logged report, and a drone may report every 45 s |
| | A report is also logged after 300 m, or 40 m up or down | A hazard is drawn round the last logged position, and must hold the last answered one |
| An impossible jump is refused | It gets its own place, and frees none that it cannot have come from | The first of the two may be the false one. Only a jump to beyond the hazard's reach gets 400, since the index never sees how far that went |
| Places go in the sky for all times | They have a spatial index of their own | Whether one blocks depends on when the answer comes, and a survey that is made ahead must not. A window learns only the least delay that passes them |
| Standard intents get places | They keep `foresight.go` | They have no reports, so nothing could free a place |

**Any provider takes a pass.** Letting any member log any report would let one liar free every place. Putting the pass in the log would publish it. So the pass seeds a signing key, activation publishes that key's hash, and a third provider signs its own name.

## What it costs

`TestSmallExcursionsCloseLittle` flies about 135 drones at once over 100 km², in four layers, on real routes with default margins, reporting at 1 Hz. It counts filings and first activations that only a place or a hazard refused. Excursions are 2 to 30 m, for 1 to 9 s.

| Reports outside the plan | The hazard of an excursion | Writes a report | Refused |
|---|---|---|---|
| None | | 0.081 | 0 of 3,977 |
| 5.3% | 500 m at once, as before | 0.113 | 371 of 3,921 |
| 5.2% | 150 m, and 50 m up and down | 0.117 | 54 of 3,990 |
| 5.3% | 50 m and 20 m, for ten minutes | 0.127 | 32 of 3,972 |
| 5.3% | **50 m and 20 m, for 30 s** | 0.126 | 14 of 3,978 |

A 50 m cylinder cannot be centred to 100 m, so rivals see a position outside the plan to 10 m. The share that is refused will grow with the density of traffic.

In seven minutes of `airpact bench deliveries --scale 0.002 --nodes 1`, all 78 orders were cleared, which is 668 an hour. No activation was refused, and none of 14,897 reports from the air was called astray. Only 13 drones had landed by then, so the hub was not yet full.

A logged report costs each node more, since it copies volumes and moves them in an index: 26 µs against 8 µs in one run each of `BenchmarkSightings`, on a busy machine. The live code is about 1,370 lines. About 1,310 lines of the old rules remain in `editions_*.go`, for replay alone, with a few hooks in the survey.

## Can the tests fail?

`provider.TestADroneKeepsItsPlaceUntilItReportsFromLater` runs real providers and indexes, and asks for every answered position as a rival would after each step. It passed 190 seeds. These mistakes were planted in the real code:

| Mistake | Seeds of 40 that fail |
|---|---|
| A place blocks for only 10 s ahead | 39 |
| A new plan frees the places | 38 |
| A report frees by the order of the log | 36 |
| Booked goes by now, and not by the answer | 28 |
| Declaring `activated` frees | 27 |
| A place stands for a position that it does not hold | 12 |
| A cancellation frees | 9 |
| A tie frees | 4 |
| Booked before its volumes begin; or places lapse by pool time | 2 each |
| A new plan leaves places booked | It panics |
| A report frees by the place's own date | 0. That only writes more, since a node uses the same test |
| Giving back beside another place; a cylinder stands outside its volume; a report of an old plan is taken | 0 each |

Each of the last four fails a test in `index/place_test.go`.

## Wrong guesses

- I took run time for a stopwatch. It was a quarter fast, because each round added its least step on top of what readings gained, and a drone was called silent after about 48 s. Readings now repay what rounds lend.
- I let the later of two tied reports count as the newest. A repeat then ended a silence.
- I measured a jump from the newest place. A drone that flies away has its place kept at the edge of the hazard's reach, so it would soon have been refused as if it had jumped.
- I counted a late report from before a change of plan as straying, although it was inside the plan of its time. It now gets a place and no alarm.

## What independent testing found

Two testers who had not written the rule drove real processes: about 85 scripted cases, an upgrade from 280435f with 13 drones in the air, and two runs of 24 drones for 200 and 240 s under kills, pauses, wiped disks and wrong clocks. In those runs a rival asked for an answered position after nearly every step, by a filing, a window, an alternative, a dry run, a raw reservation or an emergency, and was never let in against the invariant. The faults were all in what the model left out, and most in the filter of jumps.

| Find | Cause | Now |
|---|---|---|
| A punctual drone refused a flight six hours ahead | A starting node, or one fast clock, put the answer so late that no place was booked | Only a time within 15 s of the present refuses. If a later one would, the command waits |
| Nine garbled heights pushed out the true place | A ninth place dropped the earliest by date alone | See below |
| After the first fix, eight garbled heights got the true drone 429, 20 times of 20 | Jumps free nothing, so they did not free each other | A doubted place gives way when there is no room |
| One jump into the plan withdrew the hazard of a drone 4 km away | The newest place decided the state, whatever it was | A doubted place lifts no alarm |
| 13 jumps in 2 s closed sky 58 km from the plan | Each was measured from the one before | All are measured from the believed place |
| One garbled height made a landed flight contingent | No landing could reach that place for 200 s | A landing that frees the believed place drops the doubted ones before it |
| 3 km in one second freed the true place | The jump was timed from the last logged report, 14 s before | It is timed from the end of the place's window |
| A drone that went round, and then fell silent, got a 30 m hazard | Its place stayed a pad after the plan had lost that pad | A change of plan tests that |
| A volume declared for 8 minutes ahead closed sky 4 km off at once | Its place had no start, so the limit on reach was void | It begins with its volume, or at any leap of time |
| Reports from just before a change were called outside | The new plan began just after the present, which trails | 2 s are allowed for that |

**One flag for jumps.** A place is *doubted* if the newest believed place cannot reach it. I weighed two other rules, and built neither. If any later report freed a doubted place, no room would be needed, but a false first fix that came back would free the true position. If a doubted place were no news at all, a true stray would raise no alarm after a false first fix. So a doubted place may start protection and ends none. The cost is that after a false *first* fix the flight stays nonconforming until the drone could have flown from it, which is up to 41 s for 5 km. A drone over about 65 m/s that reports only every 15 s is doubted wrongly.

**Wrong guess.** I first let a declared volume begin by run time alone. An existing test showed that it was still asleep after time had been set back.

**Left open,** each with a test: a drone over 5 km from its plan, a rough position, and a late report after a landing. To skip that last report would trust a drone's clock never to go back. Steps of under 1 km can still lead a hazard away, and backdated reports can block sky with no change of state. Both are the known issue of false positions.

**Also seen.** With legs of 10 s and margins of 10 s, a follower's dry run was refused 0 times of 365 when reports were 2 s old, and 48 times when they were 4 s old. The upgrade lost no position but one of two with one time, which 280435f had freed already. The checker excused a flight in the air that brought its time at a drone forward, and no longer does. Of eleven more mistakes that were planted in the index, five passed the tests about drones. Three of those now fail one. The other two are expiry that ignores places, and a test of places that has spent its work.

## Scripts whose set-up this changes

| Script | Change | The same case |
|---|---|---|
| `escalation-frees-overdue-drone`, `restart-hides-early-take-off` | A drone on its pad must say `ground` | `TestARestartedNodeSeesAnEarlyTakeOff`, `TestTheIndexAloneKeepsAnOverdueDronesPad` |
| `paused-node-replays-abandoned-report` | Its report needs a time | `TestALateTryOfTheGoClientNeverLands` |
| `hazards-crowd-out`, `hazards-crowd-out-at-rival`, `swarm-stalls-tracker`, `flight-news-fills-memory` | Their reports need a time | `TestNoQuotaRefusesADroneItsHazard`, and the tests of the tracker and the streams |
| `replan-at-node-that-missed-a-report` | The plan is granted, and the rival is refused all the same | `TestAReportThatOvertakesAPlanKeepsItsPlace` |
| `outage-makes-drones-contingent` | Punctual reports no longer fill the log that it needs, so its traffic must stray at every other report | `TestOnlyAFlightThatStrayedOrWasDeclaredStaysContingent` |

With those changes to their set-up all pass, but for `replan-at-node-that-missed-a-report`, which takes the grant itself for the bug.
