# Keeping the sky of a drone in the air

## The problem

v0.3.0 knew a flight only by its plan. Run against it, the tests in `provider/aloft_test.go`, `index/aloft_test.go` and `f3548/aloft_test.go` show a rival cleared at a drone that was late, silent, re-planning or cancelled. Reports stayed in the memory of two providers, so nothing that the index did could depend on them, and nothing happened at all while those providers were down.

Two needs pull against each other. The index must act alone, so it must know where drones are. And a report cannot cost a write, since there are far more reports than clearances.

## What was chosen

The index holds one rough **sighting** for each drone that has reported, and derives one **alarm** from it. The alarm publishes an ordinary hazard. So blocking, flags, events, expiry and the standard's view needed no new code.

A report is answered only once the hazard round the logged sighting would hold the reported position. That one condition decides what is written at once: the first report, leaving the pad, and a jump. Everything else is renewed in batches at 200 m or 15 s. A hovering drone that reports at 1 Hz for 300 s costs at most 21 writes (`TestReportsSeldomCostAWrite`), and batches are shared by all of a node's drones.

A sighting costs each node 10.7 to 13.6 µs (`BenchmarkSightings`, three runs on a machine with a load of about 80 on 32 cores). At one every 13 s, 10,000 drones take about 1% of the ordered step.

## Options that lost

These were reasoned through and not built.

| Option | Why not |
|---|---|
| One "airborne" bit, and extend the plan's last volume | One write a flight, but a silent drone is not noticed, and a late one is rarely in its last volume |
| Log which volume the drone is in, and hold that | It reveals no position. But a volume may be 50 km wide, and an overdue drone would close all of it to emergencies |
| Treat every activated flight as airborne | Operators who never report and never end would leave a hazard on every pad |
| Let the providers raise the hazard | It does not hold while they are down |
| Refuse to cancel a flight in the air | Simpler, but `DELETE` is documented to answer 200. It does, and leaves the hazard |

## Wrong guesses

- **Publishing the hazard when the plan ends leaves a gap.** The pool's time trails by a reading and a round, and a rival that asks in that quarter of a second is cleared. The hazard is now published 1 s early, starting at the plan's end, and the state changes only at the end.
- **A second's lead was taken to be enough.** Four of four fault runs found a rival cleared at a drone in the first half second after a stall, before any new reading was ordered. Letting the commit's own time ring alarms would let one fast clock make every drone overdue. Instead the proposer waited, and only if its stopwatch showed the present to be stale and an alarm might be due. That still left two gaps, which [judged-as-of-the-answer.md](judged-as-of-the-answer.md) closes.
- **The node took a present that had gained about a second in a second to be fresh.** One fault run in six then cleared a rival at a drone. Its logs had been compacted, but two causes fitted, and each now has a test that failed. A node that had been cut off caught up on the last second before a stall, which looked like a second's pace; the estimate now goes back only after three seconds of a moving log. And a report that was held up past the plan's end was inside the plan, so it tried to recover the flight and left the hazard where it was.
- **An off-nominal flight could plan anything, since its hazard held its place.** A fault run objected. A hazard stays within 5 km of the plan, so the next report would have dragged it away from the drone. Every new plan must now hold the drone, and a node that has missed the last report refuses.
- **A pad's hazard reached 600 m down, like a cylinder.** That closed every pad under an approach when an operator ended a landed flight late. It now has the pad volume's own altitudes, unless the drone is under them.
- **A drone under its first volume was always "waiting".** That hid a drone that flew 100 m too low from its first report on. It waits only before its plan begins, and only while it stays where it first reported.
- **A declared hazard was bounded by distance from the plan.** A standard provider that first finds its drone 4 km out would then have been refused, and left with no sky. One volume of a cylinder's size may lie anywhere within 5 km; only the rest must spread at a drone's speed.
- **The model of the index failed after sightings were added.** It learns from observers, who are not told of sightings. The model was wrong, not the index.

## Overlaps that may be kept

"Never enlarged" needs containment, and the geometry had only overlap. Requiring the same volumes again is simple, but refuses a plan that shrinks. Clipping polygons exactly would have to give the same bits on every processor. `geo.SharedLiesIn` quarters squares down to 1 m with the package's own predicates, under a fixed budget, and says no when that runs out. A volume that is sent again unchanged skips it.

## The past

Ignoring overlaps in the past would leave two reservations overlapping, which an audit must then excuse. Cutting every plan at pool time would change the volumes of every "depart now". So a plan is cut only if the past alone would refuse it. The search already visits each overlapping pair, and now notes when the last one ends.

## Passes

A pass was signed with a node's key, so it died with that key. Remembering former keys would let a leaked key go on making passes. Activation now puts the pass's hash in the entry. That also took an Ed25519 signature off every clearance, and a verification off every report at a custodian. `provider.BenchmarkChange` went from 102–111 µs at d9a5d0e to 67–80 µs with all of this in place (three alternating runs, same busy machine; the build had other changes too).

## The alarms, as released

An activated flight with a sighting has an alarm: 1 s before its plan ends, or 60 s after the sighting. The index then publishes a hazard round the sighting by itself, and makes the flight nonconforming once the plan has ended or the link is lost. No quota stops such a hazard, and nothing expires while an alarm is due. Alarms go by the pool's best guess at the true time, which runs on while pool time stands still. After the log has stalled, that guess is stale until new readings come. Each node tells so by its own stopwatch, and judges no report until then.

A clearance or an activation does not rely on that guess. It carries the latest time at which its node will answer it, which is 5 s after it was proposed. If the plan comes near a drone whose plan ends by then, that drone's hazard is published first. If that time is over 10 s past the guess and any alarm is due by it, the command is sent again, so one wrong clock rings no alarm early. A command that is ordered later than its time has been answered 504, and its repeat shows the hazard as a flag.

A node answers a report only once that hazard would hold the reported position. So the first report and leaving the pad wait for a write. Later sightings go in batches, twice a second.
