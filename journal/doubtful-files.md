# Doubtful files, and three wrong answers about heights and limits

Each was shown by a script that restates a public report or a real kind of file, or by a known issue's test. No autopilot was run.

| Fault | Rule now | What else was weighed |
|---|---|---|
| ArduCopter flies on past a jump to a tag | Refuse a jump that is taken, to an item that is no navigation, between two waypoints that it would fly through. The refusal asks for a hold of 1 s | Reserving the leg past the jump is not enough: the report has the copter chase waypoints that do not exist |
| A tool writes the flying height as home's, so the flight is reserved underground | If home has the very number of an item in the air, ask for `takeoff_elevation_m`. If the ground is known, hold all of its range | Never trusting a file's home would refuse most missions. Nearness within a metre would refuse surveys above sea level by chance |
| A null in a region is read as 0 | Package `outlines` checks every position in a file of regions, a card or an amendment. A short position was read so too, and so was a stop's `waypoint` | The charter's own decoder cannot change, since logs replay through it. A member that is null still counts as left out |
| ED-318 limits among a feature's properties are not read | Read them, but only beside their unit. Any member that is null or empty text counts as left out | Without a unit the standard says metres. But among free properties a unit under another name would pass unseen, and feet would raise the floor |
| An aeroplane's landing in a range of ground holds a glide of kilometres | Ask for `landing_elevation_m` if the glide would be over 500 m | It is a range, since a mission may land twice |
| A wide query above sea level lists flights 1 to 4 m above its ceiling | Measure each volume again from what lies under it, and list it only if it would be shown within the heights | Keeping the sea's 2 m of error would still list floors that are shown above the ceiling. The ground's error is kept |
| A plan whose search outlasts a request gets 429 for ever | A request that runs out of time after a search of over 1 s, by the meter, gets 400 | Letting a repeat go on needs a ticket that outlives its request, at rivals' cost. Refusing at the limit outright would refuse plans that a fast pool clears |

The look-ahead rests on ArduPilot's issues 31021 and 21534 and its pull requests 31038 and 33863, and not on its source. They also say that a plain jump to another command goes wrong alike, and that a hold or a delay avoids it. The first two scripts take a refusal as a pass.

The home's rule is a guess at one kind of tool. A wrong height that matches no waypoint is still believed where the ground is unknown. The model's own random missions met the rule by chance at seed 39, with a home and a waypoint both at 100 m, so that test now gives the elevation in such a case.

The test of a long search has 2,000 thin diagonals beside 2,000 more, which the meter puts at 2.5 s. Its first version took the cost of the request's last search, which had no time left and so cost nothing.

A VTOL's transition to its wings has room already: see `TestPX4GathersSpeedPastNearWaypoints` and `TestAQuadPlaneTakesToItsWingsOnAnyHeading`.
