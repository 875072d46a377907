# A landing turns a lost source's hazard into a contingency

**Found by.** Independent testing of 34ed3f93.

**How it showed.** The source changed in the air, and the drone then parked at a stop. Two minutes later its flight was contingent, with a hazard of 1,500 m.

**Cause.** The lost source's place made the whole flight awaited, and only reports from the air ended its silence.

**Fix.** From pool version 7 a landing of the source that was heard last ends the flight's silence. Each other source is then lost by its own, and a landing lifts an alarm although lost places are left.

**Cost.** None.

**Test.** `TestALostSourceRaisesNoAlarmForADroneThatHasLanded`.
