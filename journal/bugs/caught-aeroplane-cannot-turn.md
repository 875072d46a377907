# A caught aeroplane could not turn out of a closure

**Found by** a tester of the clients, during the fixes to 34ed3f93.

**How it showed.** An aeroplane at 20 m/s was 200 m inside a closure. Its own routes on all 16 headings were refused, even with a margin of 5 m. A VTOL fared the same.

**Cause.** A winged line starts with no heading, so it holds 171 m all round the drone. The room in a closure was 75 m for any aircraft.

**Fix.** From pool version 7 a change that needs a way out also says how much more room its aircraft needs to turn. The node works that out from the top speed of the route that was last granted: a half turn and 4 s of flight, and half as much again for the corners of volumes. At 20 m/s the room is then about 450 m. The index grants at most 2 km more, and remembers the first figure with the exit, so no chain of plans widens it.

| Option | Why not |
|---|---|
| A wider room for all | Every copter could go hundreds of metres further into closed sky |
| A starting heading in the route | A half turn at 20 m/s is still 171 m across |
| The speed that the drone's places show | They are rounded to 100 m, and a fast copter would get the room too |
| The aircraft that the new route names | Any copter could claim wings as it asked for the room |

**Cost.** Such a change reads the flight's route from the book. An aeroplane may hold more of a closure than a copter, for as long as its way out lasts. The index takes the provider's word for the wings, as it does for the position.

**Left.** An aeroplane must send its own route. An offer ends in a hover, which it cannot fly. One that was filed only as volumes has told nobody of its wings, and has a copter's room.

**Tests.** `provider.TestOnlyAnAircraftThatWasGrantedWingsHasRoomToTurnAway` and `index.TestTheRoomToTurnIsBoundedAndNeverGrows`.
