# After a restart, the bridge dropped every frame of a signed ArduPilot

**Found by.** Independent testing of 34ed3f93.

**How it showed.** `airpact mavlink` was started again 70 s into a flight, on a link that carried nothing back. It dropped every frame for the rest of the flight. The drone strayed unreported, and a rival was cleared onto it.

**Cause.** To refuse recordings, a new stream's first timestamp had to be within a minute of this machine's clock. But once an ArduPilot is armed, its timestamp grows by only ten microseconds a frame.

**Fix.** A stream also opens at a signed `SYSTEM_TIME` whose date is within that minute. The bridge reports nothing without that message anyway, and the date is under the signature, so a recording is refused as strictly as before.

**Not chosen.** Dropping the check, as in v0.5.0, lets a recording of a parked drone's heartbeats in beside the live stream.

**Cost.** Such a drone is heard from its next `SYSTEM_TIME`, and not from its next frame.

**Test.** `mavlink.TestADroneWhoseTimestampsAreNoClockIsHeardOnceItSignsTheDate`.
