# A line's mission took off from mid-air

**Found by** independent testing of 34ed3f93. A line with `autopilot`, over ground of 380 to 480 m, held its climb only from 430 m. A rival was cleared over its pad.

**Cause.** `setHome` gave the mission the middle of the range as its home. The landing's altitude and the winch's depth took middles too.

**Fix.** A mission that measures no height from its home takes off from anywhere in the known ground. The landing and the winch go by the lowest. A stated take-off that is on the known ground only if it is in feet now holds both readings.

**Cost.** Operators' own missions of that kind hold a taller climb.

**Tests.** `TestALinesMissionClimbsFromTheLowestGround` and `TestATakeOffInFeetOverLowGroundHoldsTheMetresToo`, in `route`.
