# A long stop disarmed ArduCopter

**Found by** independent testing of 34ed3f93, from ArduPilot's source. ArduCopter disarms after 10 s on the ground, and then waits for a person. Its way back could then be flown after its volumes had ended.

**Cause.** Any delay after a landing was taken to show that the aircraft goes on by itself.

**Fix.** Delays of over 8 s in all need `duration_s`, which leaves time for the motors to start. A line with `autopilot` can now give it.

**Cost.** Such a flight holds its way back until its duration ends.

**Test.** `route.TestAStopThatWaitsForAPersonNeedsADuration`, which had demanded no duration for a wait of a minute.
