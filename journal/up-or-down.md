# One answer to "is it in the air?", and one set of excuses

## The problem

About a dozen functions said whether a drone was flying, and they disagreed. A shift believed a `ground` for 60 s, and moved a drone that had taken off. Pads, terms and suspensions each spared "a drone in the air" in their own way, and each way could be used from a hangar.

## Footing

`Entry.Footing` answers down, poised, unknown or up. Unknown is protected as up.

The plan had three answers, with a `ground` of the last few seconds meaning down. That leaves a race which no shorter time closes: a drone says `ground`, lifts off half a second later, and a shift lands before its next report. So a drone that is cleared to leave is *poised*. Its own operator may still postpone it, since that operator knows. A shift moves it only within 5 s of a `parked`, for which the manual already has it stay down.

A drone that has flown and said `parked` stays poised however long it is silent. If it were unknown, a suspended operator could book from it. It loses nothing, since one report from the air makes it up.

The seeded model found one more case, in 2 of 5,000 seeds. A drone hopped 75 m to a stop between two reports, and said `ground` after its take-off had ended. To 100 m that was its pad, so it counted as down for good, and a shift moved it. A drone has now missed its take-off only if no volume near its `ground` is open.

## Leeway

`leeway` is worked out from the old plan, the new one and the footing. Terms, rivals' pads, groups' pads and suspensions all ask it. These rules for a closed pad were weighed by reading:

| Rule | What it would allow |
|---|---|
| Any volume within the hour, as before | The whole hub, for ever |
| Only outlines that the old plan had | No new route could approach the pad |
| Added volumes last at most some minutes | Keeping each and adding the next takes the pad piece by piece |
| **All time in the pad, kept or added, is at most ten minutes or what was held** | One slot that slides |
| **And that ends an hour after the drone was first due down, unless it reports from the air** | A slot that slides while reports come. False reports close more sky than that already |

Five minutes was our first choice. An existing test gives a late drone a landing of ten, which is fair.

The index knows no operators, so the provider asks the same rule about groups and suspensions. Those need no gate.

## Landing under any number of closures

A way out looked for the edges of each closure, and remembered an exit for each, so it stopped at eight. A plan that stays in the column under the drone needs no edges, and one test serves every closure that began to trap it at one moment. The flight remembers 64 exits, and restrictions before hazards. A forgotten closure gives a new room, which takes 64 others round one drone.

## Costs

- A shift keeps an activated flight whose time to take off is open, unless its drone says `parked`.
- A change with a window does not delay a flight whose last `ground` is over 10 s old and from before its take-off ended.
- A drone outside a pad's group can land there only from over it, or with a priority.
