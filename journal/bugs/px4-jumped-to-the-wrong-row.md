# PX4 jumped to the wrong row

**Found by** independent testing of 34ed3f93. Mission Planner sends PX4 no row for home, and leaves a jump's target as it is. So a returned `.waypoints` jumped one item too far, and a rival was cleared on that diagonal.

**Cause.** The rows were numbered for ArduPilot, whoever flew. A `.waypoints` that an operator filed had the same hole.

**Fix.** Numbering them for PX4 would suit Mission Planner and break QGroundControl, which moves the targets. So a `.waypoints` with a jump must say `ardupilot`, whether it is filed or returned.

**Cost.** PX4 needs a `.plan` for a loop.

**Test.** `route.TestAJumpForPX4IsOnlyInAPlan`.
