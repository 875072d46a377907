# The fastest and the slowest flight

**Problem.** One model, length over speed with a little lost at corners, timed both edges of a volume. Five ordinary missions were flown outside it. The model in the tests had the same gaps, so it passed.

**Rule.** A volume opens for the fastest flight that the route allows, and closes for the slowest. `route/pace.go` holds it, and the charge by a corner's angle is gone.

## Halts

ArduCopter plans each leg from rest to rest, at 2.5 m/s² (1 upward) and a jerk of 1 m/s³, and overlaps two legs only if several conditions hold. So the slowest flight overlaps none. That costs v/a + 3 s on a long leg, and has a closed form on one too short to reach its speed. It is about twice the true time on a straight line of close waypoints. Copying the overlap would be tighter, but holds for one version of one autopilot. PX4's defaults are brisker. DJI publishes nothing, and gets the same.

**Which lines halt?** A KML, GPX or GeoJSON line is flown once a ground station has made a mission of it, so it halts. A list of waypoints at first halted only if it named an aircraft. It is how a hub states a timetable, and with halts the 24-pad hub of `hub_test.go` cleared 527 to 532 of 600 orders with median delays of 320 to 361 s, against all 600 and 9 to 21 s. But a copter that flew such a list as a mission, and did not say so, fell behind it. So every line now halts unless its `aircraft` is `aeroplane` or `timetable`, and the hub's orders say `timetable`.

## The ground

My first try followed the tiles' lows and highs from step to step. The test's ground of 60 m teeth, each one cell wide, has the same low and high in every cell, and was missed. Now each 93 m may cross the whole range under it. That takes up to about three times as long as the true slopes do. It also serves for `ground_elevation_m`, whose shape is unknown: refusing that would have refused every terrain mission at a provider with no tiles. ArduPilot's own grid is 100 m. A rangefinder sees finer ground, which has no bound.

## The early edge

Nothing had been reported here. Reading the sources gave four ways to be early:
- A copter brakes for a lower speed only once it is on that leg. From 20 to 2 m/s that gains 32 s.
- A commanded airspeed is 13% faster over the ground at 2,500 m.
- ArduPlane keeps a least ground speed through later commands and returns.
- An aeroplane goes on to its next leg up to 4.1 s early. I first allowed only for the time, and seed 827 then began its climb outside the volumes. I had also guessed 7 s for PX4, whose source multiplies that by a further factor.

Near a pole, a line that is straight in longitude and latitude is longer than the great circle, and gets that time too.

For DJI, an M300 ignores the safe take-off height, an "optimal" return picks its own heights, `useGlobalSpeed` leaves two speeds possible, and a gimbal may take longer than 5 s. All are reserved. Heights in EGM96 and a KMZ over 4 MiB are refused by name, as before. Litchi is said to read a CSV by position. No source for that was found, so a file whose first three columns are out of order is refused.

## The check

The model of each autopilot now flies S-curves, limits on speed, early turns, QuadPlanes and runs of close waypoints. Its figures are the defaults of ArduPilot (6fb4ba5) and PX4 (bd62df5), under their own names, and it shares none of the product's constants. It fails on the old code, and 20,000 missions pass. No aircraft or autopilot's simulator was flown.

## What it costs

Sky is the sum of area times height times duration, with default margins, at 10 m/s and a climb of 2.5 m/s.

| Route | Sky, new over old | Ends later by |
|---|---|---|
| A `timetable` | The same | Nothing |
| A copter's mission of a few legs (six files) | 1.00 to 1.05 | 6 to 16 s |
| The same with a commanded 20 m/s, and no autopilot named | 1.3 | 95 s |
| A line of two to four points in a file | 1.04 to 1.10 | 6 to 13 s |
| `polyline.kml`, with more corners | 1.4 | 53 s |
| 100 waypoints 15 m apart | Not measured | 12 minutes |
| An ArduPlane plan with no `aircraft` | 1.1, or 1.8 if it returns | 66 s |
| A `.waypoints` with no `aircraft` | 1.1 to 2.1, or 13 if it places a payload | 60 to 346 s |
| DJI WPML with a return | 2.0 to 2.2 | 19 to 48 s |
| Litchi | 1.05 if straight, and 2.6 with a corner | |

`airpact bench deliveries` files lists of waypoints, and gives the same plans. With `--writes 75 --queries 200 --subscriptions 100 --duration 30s --nodes 1 --seed 1`, both v0.4.0 and this build cleared all 580 deliveries, with a median delay of 1.2 s and a worst of 266 s. An answer took 6.8 and 5.8 ms at the median, and 16.7 and 16.5 ms at the 99th percentile. The machine was busy, with a load of 54 to 69 on 32 cores, and each was run once.
