# Landings that are not a plain column

Five bugs had one cause: a landing was taken to happen at the item's place, at the last speed, onto ground that the aircraft knows. `landing.go` now keeps the real ground apart from the one that the aircraft expects, and asks whether the last leg has room to brake or to sink. Every point of fourteen tracks from ArduPilot's simulator lies inside the new volumes, and the seven control missions end when they did.

| Option | Outcome |
|---|---|
| Refuse a landing that an aeroplane cannot make | Not taken. A `.waypoints` does not name its aircraft, so a copter's ordinary "land here" would be refused |
| Infer from such a landing that the aircraft is a copter | Not taken. It is a guess, and the unsafe one |
| Reserve the glide along the last leg alone | Not taken. A landing at the last waypoint has no leg, and ArduPlane then steers by the bearing between two equal points |
| A glide of 20 to 1, on any heading | Kept. The simulator's airframe glides at about 6.5 to 1. No file gives the ratio, so 20 is an assumption |

A VTOL brakes at ArduPilot's default `Q_TRANS_DECEL`. The 15 m that it may rise come from the simulator, where it rose 11 to 14 m.

PX4 was read and not flown. It gets the same room to brake and glide, and the same slow descent below home, although its own rate there is 0.7 m/s. It does not circle by a landing's first parameter, and its VTOLs ignore the landing's altitude.
