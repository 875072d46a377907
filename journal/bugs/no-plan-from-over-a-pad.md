# A drone over a rival's pad gets no new plan

**Found by.** Independent testing of 34ed3f93.

**How it showed.** It was blown to just inside a registered pad. Every plan from there got 409. By reading, the same held in a closed region.

**Cause.** Only pads and regions that the old plan met were excused.

**Fix.** From pool version 7 a drone may leave the place that it has reported. See [the design](../up-or-down.md).

**Cost.** A stray can hold the pad for five minutes.

**Test.** `TestADroneOverARivalsPadMayLeaveIt` and `TestTermsExcuseAStrayAndNoParkedDrone`.
