# Reserving for an autopilot that the file does not name

**Problem.** Ordinary missions were cleared although the aircraft would fly up to a kilometre outside them. The reader took a mission to be a list of places. An autopilot does more: ArduPlane goes home after its last item, a return goes to a rally point, and an aeroplane takes off on whatever heading it was thrown. A `.waypoints` file does not even say whether it is for a copter.

**What the sources said.** I read each command in ArduPilot (`mode_auto.cpp`, `mode_rtl.cpp`, `commands_logic.cpp`, `AP_Mission.cpp`, `AP_Rally.cpp`, `SplineCurve.cpp`) and PX4 (`mission_block.cpp`, `mission.cpp`, `rtl_direct.cpp`, `navigator_main.cpp`). The table is in `docs/reference/routes.md`. These surprised me:
- PX4 ignores the kind of a change of speed, so a climb rate of 2 m/s becomes the cruising speed.
- ArduPlane takes a ground speed as a minimum, ignores a delay once it is armed, and has no room to store the radius of a timed loiter.
- ArduCopter's delay of 0 s waits for a time of day.
- A QuadPlane climbs by its take-off's altitude, whatever the frame.

**Options.** I built only the third, so the first two are argued and not measured.
1. Ask for the aircraft and the autopilot always. It is the tightest, but it refuses every `.waypoints` file that works today, even where the answer changes little.
2. Fly the mission once for each of the six kinds, and join the volumes. Each flight is simple to read, but a survey then has up to six times the volumes, against a limit of 4,000.
3. Fly it once, with a set of possible flyers. A wait, a speed or a radius is the range over that set. Only where paths really part (a return, a rally point, the finish) does the flight branch and come back. Options and commands narrow the set.

The cost of the third is that an unnamed aircraft gets an aeroplane's turns and take-off, and is asked for a loiter radius and a duration when it returns.

**Turns.** The old manual told aeroplanes to raise their margin. At 18 m/s a reversal at 30° of bank is 114 m wide, so the default was wrong by default. A turn now widens the start of the next leg by the arc's chord, and lets it start later. It needs no volume of its own.

**Sea level's error** first looked like one more range on each altitude. That would make every level leg a possible climb of 4 m, which needs a climb rate and time. It is the same error all along a route, so it goes into the vertical margin once. The ground's error stays in the range, since it does vary.

**The check.** `TestVolumesContainWhatEachAutopilotFlies` steps a separate model of each autopilot through random missions, with margins of 15 m, 1 m, 3 s and 5%. It found three holes in my first version:
- A copter's leg to a loiter was timed by its length alone, though a steep one is slower (seed 148).
- A circle that starts from the rim of another was given the larger radius, and not their sum (seed 163).
- An aeroplane that joins a circle from its centre overshoots it (seed 471).

After those, 20,000 missions passed, for copters, aeroplanes and VTOLs. The model is my own reading of the same sources, so it checks the volumes against that reading, and not the reading against an aircraft. It has no terrain and no DJI.

**Memory.** Four 4 MB plans of zeros took 4.8 GB, because each zero became a struct before anything was checked. A JSON file's tokens are now counted before it is decoded, and XML goes into a tree with a limit. Seventeen kinds of malformed 4 MiB file allocate 7 to 54 MiB each, garbage included.

**Decimal commas.** Reading "38,5" also read a stay of "20,000" ms as 20, which re-saving the fixtures in other styles showed. A table must now keep to one decimal mark.

## What each autopilot does

This is read from the source of ArduPilot (6fb4ba5) and PX4 (bd62df5), with their default settings.

| Command | ArduPilot | PX4 | Reserved |
|---|---|---|---|
| 16 waypoint | A copter obeys the hold time. An aeroplane ignores it, obeys the acceptance and pass radii, and goes on even if it has not reached the height. A height of 0 means "as now" | A copter obeys the hold time and the acceptance radius. An aeroplane circles until it has reached the height | Every height between the leg's ends, the radii, and any wait or circle. A copter may [halt](route-pace.md), and an aeroplane flies an arc at 30° of bank |
| 17, 19 loiter, for ever or for a time | A copter hovers. An aeroplane circles, and with 19 uses its own radius, not the item's | A copter hovers. An aeroplane circles at the item's radius, or its own | The wider circle, with room to join it, and up to one and a half more laps. ArduPlane's circles grow with altitude |
| 18 loiter for turns | Any aircraft circles, a copter at up to 20° a second | Not supported | The circle, for its turns and up to one and a half more |
| 31 loiter to a height | Climbs on the way and as it circles | Climbs once it is there | Both |
| 22 take off | A copter climbs where it stands, and an aeroplane straight ahead. The position is ignored | A copter climbs, then flies to the position. An aeroplane climbs toward it | For a copter, a column. For an aeroplane, a circle as wide as it flies while it climbs |
| 84, 85, 3000 VTOL take-off, landing and transition | A take-off climbs by the item's height, whatever its frame | A transition resets the speed | A column, and 20 s for each transition |
| 21 land | A copter keeps its height until it is there. An aeroplane glides | The same | A column with 20 s for the slow last part, or the approach down to the ground. [Landings](route-landings.md) has the cases that take more |
| 20 return, copter | Climbs, flies at its own speed to home or the nearest rally point, waits 5 s and lands | The same with no wait, at the return height above that place | The way to home and to the nearest rally point, since a setting picks between them. The mission goes on only if a take-off comes next |
| 20 return, aeroplane or VTOL | Flies there at the return height or the rally point's, and circles | Circles up, and flies the landing sequence if there is one. Otherwise it flies there and circles down | Those ways, every landing sequence (189), and the circle until `duration_s` |
| After a last item in the air | A copter hovers. An aeroplane or VTOL returns | It hovers or circles there | That, until `duration_s` |
| 82 spline | Only a copter flies it | Not supported | A leg as wide and tall as the curve |
| 94 place a payload | A copter or VTOL comes down at 0.5 m/s by at most the item's depth, and goes back up | Not supported | That column, or one down to the ground |
| 93 delay | A copter waits, and for 0 s or less until a time of day. An armed aeroplane ignores it | Waits, and an aeroplane circles | The wait. One until a time of day needs `duration_s` |
| 178 change speed | A copter obeys each kind. An aeroplane obeys an airspeed, takes a ground speed as its least, and ignores the rest. After a condition (112, 114, 115) it may come late or never | Any kind sets the cruising speed, and no speed resets it | The range of those speeds. A change of an aeroplane's throttle alone is refused |
| 177, 601 jump | Counts a loop afresh each time that it is entered | Counts it once | A counted loop is unrolled. An endless one, and all that follows it, is reserved until `duration_s`; leave it at the end of a lap. A loop within a loop is refused |
| 179 set home | Moves home, and the heights above it | The same | Both the old home and the new |
| Autocontinue cleared | Ignored | Waits to be told to go on | Needs `duration_s` |
| Cameras, gimbals, servos, relays, grippers, winches, fences, markers, and auxiliary functions (218) for such things | | | Nothing. A load that hangs from a winch must fit in the vertical margin |

## What each command reserves

A mission starts on the ground at its home. The table follows the source of ArduPilot (6fb4ba5) and PX4 (bd62df5) as of August 2026, with their default settings. Where [they differ](route-containment.md#what-each-autopilot-does), both are reserved unless `autopilot` says which. It has been checked against a simple model of each one's copters, aeroplanes and VTOLs, and not against real aircraft. Failsafes, fences, scripts, aborted landings and a pilot's inputs are not part of a route.

| Command | Reserved |
|---|---|
| 16 waypoint | Every height between the leg's ends, the acceptance and pass radii, and any wait or circle. An aeroplane turns at 30° of bank |
| 17, 18, 19, 31 loiter | The widest circle, with room to join it and up to one and a half more laps. ArduCopter leaves an 18 with no radius from wherever it has got to, so that takes a circle round the whole leg, at the old height and the new. A waypoint at the same place just before it keeps that small. It takes an altitude of 0 in a 31 as it stands. ArduPlane may never finish an 18 that is much tighter than it can turn, so a radius under three quarters of its turn at 45° of bank is refused: 38 m at 22 m/s |
| 22 take off | For a copter, a column. For an aeroplane, a circle as wide as it flies while it climbs. A VTOL that takes off in mid-flight, with 22 or 84, also gets room to brake |
| 84, 85, 3000 VTOL take-off, landing and transition | A column, and 20 s and room for each transition. A QuadPlane first circles an 85 whose first parameter is 1, which needs `loiter_radius_m`. That is refused if it has no position or follows a transition to hovering, since the aircraft then flies away. An aircraft that can only be an aeroplane is refused. See landings |
| 21 land | A column with 20 s for the slow last part, or an aeroplane's approach down to the ground. See landings |
| 20 return | The ways to home and to the nearest rally point. For an aeroplane or VTOL, also every landing sequence (189), and its circle until `duration_s`. A copter's mission goes on only if a take-off comes next |
| After a last item in the air | The hover, circle or return that follows, until `duration_s` |
| 82 spline | A leg as wide and tall as the curve |
| 94 place a payload | A column down by the item's depth, or to the ground |
| 93 delay; autocontinue cleared | The wait. One with no fixed length needs `duration_s` |
| 178 change speed | The range of speeds that may result. By default PX4 holds a copter to 12 m/s and an aeroplane to between 10 and 20, and ArduPlane ignores an airspeed outside 9 to 22. A change of an aeroplane's throttle alone is refused |
| 177, 601 jump | A counted loop is unrolled. An endless one, and all that follows it, is reserved until `duration_s`, so leave it at the end of a lap. A loop within a loop is refused. So is a jump to a tag or another command between two of ArduCopter's waypoints, unless the first has a hold time of 1 s, since the aircraft is reported to fly on past it |
| A take-off after a landing | Heights and returns from the first home and from the stop, since arming moves home. The stop needs `duration_s` if the mission disarms (400), or if ArduPilot may fly it and no delay times it |
| 179 set home | Both the old home and the new |
| 42600 winch | A length that it lets out, until the waypoint after it is wound in. With its other actions, the load must fit in the vertical margin |
| Cameras, gimbals, servos, relays, grippers, fences and markers | Nothing |

Anything whose path the file does not fix is refused by name: other commands, such as arcs and changes of mode, an opened parachute, and structure scans, which are saved without their waypoints.

### Transitions

| Transition | Reserved |
|---|---|
| To hovering | A circle in which to brake at 2 m/s², and as much height as its speed is worth: 39 m at 25 m/s with the default tolerance, and never under 15 m. A QuadPlane hovers until it is told otherwise, also after another take-off |
| To wings | A turn from any heading. PX4 first flies straight on for up to 15 s, also in an 84, so it gets a circle of 150 m, or more above 20 m/s |

A transition to any other state is refused. So is one that ArduPilot would hold back for a condition (112, 114, 115).

### Landings

A landing holds the least sky if it has its own position, an altitude at the ground, and a long enough last leg. A `.waypoints` file may be for any aircraft, so give `aircraft`: otherwise a copter's landing "here" from 40 m also holds an aeroplane's glide, over 800 m each way.

| If | Also reserved |
|---|---|
| An aeroplane or VTOL has an item with no position | The up to 4.1 s of flight by which it takes the waypoint before as reached early |
| A VTOL's last leg is too short to brake in, at 2 m/s² | A circle as wide as it runs past, 15 m above it, and the time to come back |
| An aeroplane cannot get down in its last legs at `descent_m_s`, or its landing's altitude is above the ground | A glide on any heading, of 20 m for each metre too high. A better glider needs a wider `margin_m` |
| The ground may be over 3 m below where the aircraft expects it | The time to come down the difference at 0.5 m/s. A copter expects it level with home. A QuadPlane expects it at the item's altitude, or at its own if the item has neither position nor altitude |
| ArduCopter was given a rate of climb or descent | Its own rates too, from the landing, payload drop or loiter to altitude on |

## Why a volume lasts as long as it does

A volume opens for the fastest flight that the route allows, and closes for the slowest. The margins come on top of both.

| The slowest | The fastest |
|---|---|
| A copter halts at every waypoint, and at both ends of a climb, with ArduCopter's default acceleration. A halt costs up to 7 s at 10 m/s, so 100 waypoints can end eleven minutes later | It never halts, and slows down only once it is on a slower leg |
| An aeroplane turns late and wide | It turns before the waypoint, and in thin air it flies faster than a commanded airspeed |
| A commanded speed is held to the autopilot's default limits, or ignored if that is what it does | The limits have been raised |
| Where it follows the ground, it climbs or descends in every 93 m by all that the ground may. That is the range of the tiles there, or else of `ground_elevation_m`, so tiles hold far less sky among hills | The ground is level |

## Why other formats reserve what they do

Mission Planner saves home's height in the unit that it shows, so in a `.waypoints` file that may be metres or feet. Both are reserved, which doubles the volumes, unless known ground rules out feet or you give `takeoff_elevation_m`. If both together need over 4,000 volumes, you are asked for that field. A row 0 that looks like an item to fly, such as a take-off, is refused unless `autopilot` is `ardupilot`.

A list of waypoints, KML, GPX and GeoJSON are lines. A line is flown straight from its first point to its last. If it is above sea level or the ellipsoid and leaves out `takes_off` or `lands`, the column beneath that end is reserved too, down to the ground or else for 150 m, with the time to fly it at 1.5 m/s. So is the column beneath a last point away from the take-off that is level with it or lower, since that may be over a valley. `false` holds nothing there, and nor does an end from which the line rises straight up, or the start of a drone that is in the air. `takes_off: true` adds a climb straight up from the ground to its first point, and `lands: true` a descent from its last, with 20 s for the slow last part. Both need `climb_m_s`, and the ground from tiles or `ground_elevation_m`. If heights are above the take-off, its elevation serves for the first point. Points beside a line are taken as its labels, and a track's times are not used. A GeoJSON line and a mission's legs may be straight in longitude and latitude or follow the great circle, so both are reserved.

A DJI or Litchi mission starts at `home`, and includes the way to its first waypoint. Each action that has no stated length is allowed 5 s, and a panorama 120 s. DJI does not publish its acceleration or the shape of its curves. So it is timed as ArduCopter is, and a curve holds both ArduCopter's splines and the centripetal Catmull-Rom spline that DJI Fly is reported to fly. A CSV does not say how Litchi turns, so every leg is such a curve. A return holds every height down to home's, since DJI's "optimal" return picks its own. A detour round an obstacle is not reserved, nor is the speed that Litchi keeps when it loses its signal.

DJI Pilot 2 may make a KMZ's waylines again from its `template.kml`. So a KMZ is refused if the two differ in their waypoints, heights, speeds, curves, hovers, take-off or finish, or if the waylines stay over 500 m from a corner of the template's survey. An M350 is reported to curve through waypoints in spite of `useStraightLine`, so its curves are reserved too. DJI Fly is reported to slow a mission of over 12 m/s to 2.5 m/s, so such a mission is timed at both, unless its file names an M300, M350, M30, M3E, M3D or M4E.
