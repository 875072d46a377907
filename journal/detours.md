# A way round

## The problem

A route through a closure was offered only a wait until the closure ended, which could be hours. The advice on heights moved the whole cruise by up to 50 m, and never sideways. The aim was a detour for 90% of the blocked routes that have one, within 10% of the shortest, in 100 ms.

It is harder than a path round polygons. A volume's times depend on the whole path before it, each waypoint makes a copter later, and the way in which a leg is cut into volumes decides whether a near miss is a miss.

## The judge

`TestCompareWithBruteForce` has a second search, which shares no code with the first. It writes whole routes, and gives each to `route.Fly` and the index's dry run. It tries one turn at each point of a grid of 40 by 40, at every 10 m of height. Then come 10,000 random routes with up to four turns a leg, and 5,000 random changes to its best. A route "has a detour" if either search found one, and the shortest is the shorter of the two. Neither is exhaustive, so both figures are bounds, and the count that has a detour differs a little from row to row below.

There are five skies: the generator's traffic at scales 1 and 10, 180 closures over 20 km, those closures in traffic, and the 1,141 zones of the Swiss ED-318 test file in interuss/monitoring (7be2180), closed at all heights. All choices were made on seed 1, with 80 blocked routes in each. Seed 9041 was first run after the last choice. Times are by the clock, on 32 cores at a load of 35 to 75. It was timed twice. In the first run, which came straight after brute force, the p99s were 108, 97, 65, 59 and 155 ms.

## Designs

Each cell is the routes found within 10% of the shortest. The last column is the range of the skies' median times.

| Design | Scale 1 | Scale 10 | Closures | Both | Zones | ms |
|---|---|---|---|---|---|---|
| Brute force found any for | 67 | 61 | 71 | 70 | 70 | |
| One turn a leg, each route judged whole | 58 | 47 | 53 | 51 | 53 | 3 to 24 |
| Theta* on a flat copy, weight 1 | 70 | 60 | 72 | 69 | 74 | 2.6 to 9.6 |
| Weight 1.1 | 70 | 59 | 74 | 73 | 74 | 0.8 to 2.8 |
| Weight 1.3 | 69 | 60 | 74 | 75 | 75 | 1.0 to 1.8 |
| Weight 2 | 67 | 62 | 73 | 73 | 75 | 1.1 to 1.7 |
| Weight 1.1, nine layers and not five | 70 | 60 | 67 | 64 | 69 | 0.9 to 3.5 |
| Weight 1.1, 16 columns and not 32 | 68 | 60 | 74 | 73 | 75 | 0.9 to 1.6 |
| Weight 1.1, 64 columns | 68 | 59 | 68 | 69 | 71 | 1.1 to 4.0 |
| **Weight 1.1, and 2 once half the work is spent** | 70 | 62 | 75 | 75 | 76 | 1.0 to 2.6 |

**One turn, judged whole** is the commit "Try detours of one turn, each judged whole". It is 50 lines, and needs no copy of the sky. But it can try only a thousand routes, and a wide closure needs two turns. It reached 73 to 87%, and its worst detour was 56% too long.

**The chosen search** runs on a flat copy, and only its find goes to the verdict's code.

- A trial leg is flown and cut by the route's own code, so the copy has the real volumes' times and heights. A model with a fixed allowance for slices was not built: it must either lose narrow gaps or have its finds refused.
- Time is a set of 64 departure delays on each path, in one word. So a window costs a mask for each obstacle, and no further search. The verdict then finds the exact least delay.
- Turns lie on ellipses round the leg's ends. They are dense at the pads, and the limit on distance is a limit on rows.
- The copy lacks drones' places. It learns those, and anything else that it lacks, from the refusal of a find.

A finer lattice was worse, and so were more layers. Beside a wide closure, A* fills the whole shadow at every layer, and the work runs out. That also lost a plain 800 m circle for a route that follows the ground, whose trials cost more. A weight of 2 alone finds more, but its worst was 32% too long. Sixteen columns were as often right and quicker, with a worst of 47%. So the search starts carefully and ends in a hurry.

`BenchmarkAWayRoundAClosure`, a circle of 800 m on a leg of 4 km with five layers, took 12.6 ms and 1.2 MB. Flying trial legs was 43% of that, and testing them 23%.

## Taking it

| Option | Why not |
|---|---|
| Search first, and offer the detour as the commit's last alternative | It saves a round. But two nodes may find different detours under one fingerprint and one basis, so one's draft overwrites the other's, and a repeat is told the wrong route |
| Work the route out again from the granted volumes | They may have been cut or given back, and a mission's commands are not in them |
| **File it after the refusal, under a fingerprint of the request and the route, with the draft saved first** | It takes two rounds of the pool and one of the book |

Only the last was built. A clear filing pays no search, though its route is flown twice. The index has no new rule and no new format.

## What went wrong

- Random odd routes made the search panic. A loiter's place can be widened, so a leg was taken to end in a later item's move.
- The search yields its turn every quarter of a millisecond, so one operator's searches run side by side, and at first nothing counted their memory. Each pause now charges 64 KiB.

## Clear is not safe

The first version, in 0e65078e, asked only whether the index would clear a detour. A trial by somebody who had not written it got four that were certified and unsafe. One flew 1.5 km at 5 m, one turned a leg that followed the ground into a level one, one moved a parcel's release by 1.5 km, and one left the mission's own fence. The judge had missed them all, because it drew only level lines.

**Height.** Three rules were weighed, and only the last was built.

| Rule | Why not |
|---|---|
| As high as the route at the same share of the way | A ridge runs on to the side at an angle, so the same share is another place. It also needs a waypoint for each of the route's own |
| Every new waypoint at the greatest height | The leg from a take-off at 5 m to the first of them is longer than the route's climb, and so lower |
| **Cross the ground only at the greatest height, and go straight up to it first** | An aeroplane on a slope gets no detour |

That is one condition in `price`, and the search already had steps straight up. With `heights_m`, the floor is the lower of its lowest and that greatest height. A return counts its own height, which the first version forgot.

**The reference.** An autopilot flies a leg in the frame of the item that it leads to, and the first version took the frame of the item before. A via now names its frame. Where the frame changes, the start's height is converted as a range, and its top is used. A landing whose frame differs from the last waypoint's is left alone, since no path is surely as high as both a level leg and one that follows the ground.

**The ground.** A stated range of ground was ignored, as "the same everywhere". But a route beneath the top of that range is in a valley, and a detour leaves it. The clearance was also the least of the whole route, so a slope from 5 m allowed 5 m over any hill. It is now 20 m, or the most that the replaced leg is sure to have.

**Commands.** Putting the new waypoints before a condition would keep the parcel's place if the last leg were longer than the condition's distance, but not a delay's. The leg is kept instead. Nothing says what a servo drives, so a leg between two settings in flight is kept too. One setting on the ground and one at the customer is the usual delivery, and stays free. DJI's actions are not read as items, so those missions get no detour.

**Fences** bind only new legs, since a pad often lies within a margin of its fence. **Areas to avoid** bind the whole detour, and are checked again by the verdict's geometry. Fences are checked only on the chart, with 2 m and 0.2% of their size to spare.

**Waypoints.** If no detour kept the distant plain waypoints, the first version dropped those too, once 1.2 km from any closure. That pass is gone, and `changes` lists the rest.

**Repeats.** The fingerprint of a detour covered the volumes of the request that it answers. Those can differ between tries, as when the drone has taken off in between, and a repeat would then be granted with no word of its detour. It now covers the routes themselves. A change whose details were lost saves no draft, so it may not take a detour.

`safe_test.go` draws missions with mixed frames, conditions, sprayers, fences and areas, and judges each change from its own model. 64 of its first 300 missions get a detour, and 157 of 200 lines. Eight rules were switched off one at a time, and it failed for each.

The rules cost the judge nothing, since its routes are level: on seed 7703, which was new, the three skies in the manual gave 98%, 99% and 99%. Scale 10 and the Swiss zones were not run again.

## How good they are

Each sky below had 100 blocked routes of 1 to 8 km a leg, a third of them out and back. A route has a detour if this search found one, or a brute-force search of whole routes did. The shortest is the shorter of theirs.

| Sky | Have a detour | Found within 10% of the shortest, in 100 ms | Median ms | p99 ms |
|---|---|---|---|---|
| The peak's traffic | 87 | 85 (98%) | 1.1 | 93 |
| 180 closures over 20 km | 98 | 97 (99%) | 2.4 | 82 |
| Those closures in the peak's traffic | 96 | 95 (99%) | 1.5 | 64 |

The times are of the search alone, also where it finds nothing, on a busy AMD EPYC. The slowest took 101 ms.

    AIRPACT_LONG=1 go test ./internal/rules/detour -run 'TestCompareWithBruteForce/(scale-1$|closures|both)' -v -timeout 1h -seed 7703 -routes 100

## What is left

- A search never lengthens a leg just to arrive later. Some of its misses are routes that brute force cleared with no extra distance at all.
- Nothing measures how many of the detours that exist for missions, slopes and fences are found.
- A line that names its autopilot is searched without its landing's 20 s, so a find may be refused at a busy pad.
- Routes whose take-off or landing is inside a restriction are not drawn, since none has a detour.
- No benchmark times detours beside the peak.
