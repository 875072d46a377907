# ArduCopter forgot the mission's speed

**Found by** independent testing of 34ed3f93, from ArduPilot's issue 21080 and pull request 32412. A line's mission set 20 m/s between the take-off and the first waypoint, where several releases drop it. At its own 10 m/s the copter fell behind its volumes. No autopilot was run.

**Cause.** The writer put the command there, and the model believed it. So operators' own missions had the same hole. A line's mission also set no rate of climb or descent.

**Fix.** The writer sets speeds after the first waypoint of each take-off, with the rates for ArduPilot. PX4 takes any kind of speed for its cruising speed, so it gets no rates. The model reserves both the commanded and the aircraft's own speed until a command follows a waypoint, and again after a second take-off. Reserving the default of 10 m/s when `speed_m_s` is missing was considered, but the newer fault strikes only aircraft that do not have the default.

**Cost.** An ArduCopter mission that sets its speed only before its first waypoint needs `speed_m_s`. The script for detours of working legs filed such a mission, so its copy gives that.

**Test.** `TestArduCopterMayForgetASpeedBeforeItsFirstWaypoint` and `TestALinesMissionSetsItsRatesOnlyForArduPilot`, in `route`.
