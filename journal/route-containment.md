# Reserving for an autopilot that the file does not name

**Problem.** Ordinary missions were cleared although the aircraft would fly up to a kilometre outside them. The reader took a mission to be a list of places. An autopilot does more: ArduPlane goes home after its last item, a return goes to a rally point, and an aeroplane takes off on whatever heading it was thrown. A `.waypoints` file does not even say whether it is for a copter.

**What the sources said.** I read each command in ArduPilot (`mode_auto.cpp`, `mode_rtl.cpp`, `commands_logic.cpp`, `AP_Mission.cpp`, `AP_Rally.cpp`, `SplineCurve.cpp`) and PX4 (`mission_block.cpp`, `mission.cpp`, `rtl_direct.cpp`, `navigator_main.cpp`). The table is in `docs/routes.md`. These surprised me:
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
