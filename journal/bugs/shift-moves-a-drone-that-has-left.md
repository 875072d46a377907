# A shift moves a drone that took off on time

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A drone said `ground`, and took off. Thirty seconds later a shift moved its flight, and a rival was cleared into its path.

**Cause.** A `ground` from before the take-off was believed for 60 s.

**Fix.** From pool version 7 a shift moves only a drone whose footing is down. See [the design](../up-or-down.md).

**Cost.** A shift keeps a drone that says `ground` while it is free to leave. `TestAnActivatedFlightMovesOnlyWhileItsDroneStandsOnItsPad` demanded that it be moved, and now demands that for `parked` alone.

**Test.** `TestAShiftMovesOnlyADroneThatIsDown` and `TestAShiftKeepsADroneWhoseNewPlanIsAboutToBegin`.
