# Where a drone is

Replaced by [places](a-drone-keeps-its-place.md).

In v0.4.0 five copies of a drone's position each claimed to be the newest: a node's memory, its unsent batch, the index's sighting, and the hazards that the owner and the custodian drew. Independent testing found about thirty ways to clear a rival onto a drone, and most were an older copy replacing a newer.

**The rule.** Every report is logged before it is answered. Only a newer report replaces the sighting. The index alone draws the hazard from it. One function, `settle`, derives the state, the hazard and the alarm after every change of a flight in the air.

That deleted the batch, the node's drawing and following of hazards, its recovery, its escalation, and its first report from the ground. A node keeps one exact position, and uses it only to say whether a plan holds the drone.

## What the rule needed

| Attempt to break it | Answer |
|---|---|
| A report and a plan pass each other | A report names its plan's token, and a plan names its sighting. The second to arrive is sent back |
| A drone reports faster than a change of plan can land | The first time that a plan is sent back, reports wait for up to a second, unless they raise an alarm. Without that, a report every 20 ms starved a change that took 200 ms |
| Two nodes with different clocks date undated reports | The log orders those. The date only rises, and a basis from before the last report or alarm is refused |
| Two reports have one time | The one from outside the plan stands |
| A wrong clock dates a report an hour ahead, and shuts out the true ones | A date counts only against a sender whose own clock could have made it |
| A late `activated` undoes a report's alarm, and reports must not enter the fence | The flight remembers the last command that found it off nominal |
| A report from before a declaration lifts it | It must be dated after it |
| A report or a plan is a little ahead of its time | The node waits for up to a second. Beyond that the report is outside, and the plan is refused |
| A report that was made under the old plan arrives under a new one that starts now | It is judged by the present |
| Rounding hides an early take-off | The height on the pad is logged to a metre. Across, the limit is the pad's outline, or two steps of rounding |
| A drone is in the air at the upgrade | As the new rules come into force, each such flight gets a dated sighting, and each off-nominal one a hazard from it. What nodes had drawn stays beside that, since either may be the newer |

## What lost

These were weighed and not built.

- **Skipping a report that the hazard already holds.** It saves most writes, and brings back the race with a change of plan.
- **Batching reports in one command.** The log batches commands anyway. One command for each report lets it take the path of every other write, with its basis, its closed connection and its wait for the present.
- **Ordering undated reports by the nodes' clocks.** Two seconds of skew would drop the newer of two reports that were sent one after the other.
- **A hazard to bridge a plan that starts late.** It flags the neighbours for nothing.
- **Keeping the whole cylinder within 5 km.** It cannot then hold a drone at 4.99 km with any margin. The limit is on its centre.

## Behind a corridor

A corridor frees each volume on schedule, and its drone has a minute to report again. Three ways to keep its last place were weighed.

1. Ring the alarm when the volumes that hold the sighting end. Every corridor with a slow reporter would be nonconforming.
2. Let each sighting block all new plans for a minute. Every report would then change the spatial index, and a hub would lose a minute behind each drone.
3. Do nothing until a plan is about to be cleared into that volume for that very moment. Then publish the volume as a hazard until the next report, and judge the plan again.

The third was built first. Publishing made a refusal flag other flights, and each report withdrew the hazard before the plan was judged again. So the hazard is now only listed in the verdict, and activations and dry runs are held to it too. That guard had faults of its own, and [a hold](sky-a-drone-may-be-in.md) has replaced it.

## Wrong guesses

- The property test first demanded that all of a custodian's declared volumes stay, and failed. A rival custodian's declaration replaces its last, as documented, so the test was wrong.
- Refusing declarations for flights that have not begun broke tests that declared a flight an hour ahead. Drawing only the pad would not have done, since declared volumes may reach 2 km.

## What it costs

Each report is a write. With v0.4.0's generator, `airpact bench aloft --scale 0.1 --seed 7 --duration 30s` gave a median report of 16 ms on v0.4.0 and 20 ms after, in one run each. `peak` sends no reports. The machine was shared and overloaded, so neither run can show a small difference.

Rivals see a rough track at the rate of the reports, where they saw a point every 15 s or 200 m.

## What has no fix

- An undated report that a proxy delivers late, with no basis and an open connection, is the same bytes as a new one.
- A false report cannot be told from a true one, so whoever may report can make a hazard.
