# A way out left the fence that Airpact had issued, and a second crossed the mission's own

**Found by** independent testing of 34ed3f93.

**How it showed.** A hub's drone was sent 250 m out of the fence in its `.plan`, with no word. After one exit, the next led through a mast's fence.

**Cause.** Only the fences of the file that was sent were read, and taking an exit erased that file.

**Fix.** An exit along the route comes first, and any other says `breaks: fence`. The route outlasts changes to volumes. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** An exit for ArduPilot or PX4 may be three times the shortest.

**Tests.** `detour.TestAnExitKeepsTheFenceOfItsMissionOrSaysThatItDoesNot` and `provider.TestAWayOutIsShownOnceTakenAndASecondKeepsTheRoute`.
