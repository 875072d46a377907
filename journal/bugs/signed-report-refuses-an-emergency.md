# A rough signed report refuses an emergency

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A punctual drone in the middle of a volume 400 m wide gave an accuracy of 20 m. An emergency, and the layer above, got 409.

**Cause.** Every rough signed report got a fringe, on the ground that a rounded position cannot show that the plan holds its error. One that is signed to 10 m can.

**Fix.** From pool version 7 it gets none if the accuracy, plus that rounding, lies within its volume. The index checks that itself.

**Cost.** One test of outlines for each such report, in the ordered step.

**Test.** `TestARoughSignedReportTakesOnlyTheSkyThatItsPlanLacks`.
