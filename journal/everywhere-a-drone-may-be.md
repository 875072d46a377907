# Everywhere that a drone may be

Independent testing cleared rivals onto a drone that was far from its plan, one with a rough fix, and one whose flight was cancelled. In each case a limit against false reports had also refused a true one. Unless it says otherwise, an option below fell to argument, and nothing was measured.

## A drone that flies away

| Option | Verdict |
|---|---|
| Refuse a far report | A drone that took off from the wrong site would raise no alarm |
| Let the reach grow at 150 m/s while the flight is off nominal | Built, and set aside. Testers found that the flight could read `activated` for a minute, and that false reports could put a hazard 100 km out |
| Follow any report that is no jump | Each step has 1 km of slack, so quick false steps go anywhere |
| Move the hazard toward each report at a drone's speed | Swapped longitude and latitude would sweep it across the city |
| **A place at the true position, and a hazard that follows only a track** | Chosen |

A place flags nobody, blocks only the next 75 s, and is 50 m wide when it is remote. So it can be given on anyone's word. A hazard is published and wide, so its distance is paid for in run time, which no sender controls. A liar who feeds a whole false track at a drone's speed is the same as a drone that flies away.

A drone that is first heard over 10 km from its plan keeps only its place. A flight that was activated there already is not flagged.

## A rough position

| Option | Verdict |
|---|---|
| Call it nonconforming unless its whole error is in the plan | A poor fix in a corridor would flag every flight within 500 m |
| Grow the place, and leave it unbooked | Built, and set aside. By reading, it refuses the drone's own followers for 75 s, and a height above the ground is often that rough |
| Add a fringe, which blocks for as long as the plan's volume does | Built. With a plan in slices of 20 s, independent testing cleared a rival onto the drone from the next slice on |
| **A fringe that blocks like any place, but lets followers pass if it adds only height** | Chosen. An error across that leaves the corridor does refuse followers |

## A cancelled drone

| Option | Verdict |
|---|---|
| Refuse to cancel in the air | An administrator could not stop a flight |
| Leave a hazard whenever an activated flight is cancelled | Each cancellation on the ground would close sky for ten minutes |
| Keep the tombstone | Tombstones go in order, so all behind it would stay too |
| Let the hazard take the reports, and keep a dormant record if there is none | Built, and set aside. It needed a second way of judging reports, and two homes for the keys |
| **One trail for each, with a small plan that holds no time** | Chosen. `Judge` takes it as it takes a flight |

No quota counts a trail, so reports keep one for at most an hour. Otherwise an operator could gather hazards past its limit on live flights.

## What stays open

No fix was built for these. Each has a known-issue test in `index/place_known_test.go`.

| Case | Idea | Why not |
|---|---|---|
| An activated flight is not warned of a drone that lingers in silence | Flag it once the place has been unbooked for a few seconds | A drone may report every 45 s on legs of 10 s. Each such drone would flag all its followers |
| A false `ground`, or a fix that is under 1 km wrong, frees a true place | Doubt a `ground` away from any pad | An emergency landing is away from any pad, and the index has no terrain. That drone would turn contingent |
| | Scale the 1 km by the stated accuracy | Most reports state none, and a wrong fix states a good one |
| A false first fix keeps a true drone in doubt | Let several reports that agree end the doubt | A receiver that is stuck on a false fix agrees with itself too, and would then free a true stray's place |
