# A drone that takes off ten minutes after a cancellation gets no hazard

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A flight was cancelled while its drone stood at a stop. The drone went on with its mission 615 s later, and a rival was cleared onto it. Its reports got the same 410 as those that hold a place.

**Cause.** A trail lasted ten minutes from the cancellation, however long the plan had to run.

**Fix.** From pool version 7 it lasts until ten minutes after the plan's end, which counts as at most a day away. A refused report's error has `place_held`, and its message says when it holds nothing. See [the design](../source-records.md).

**Cost.** Trails live longer. Each has about 20 volumes.

**Test.** `TestATrailWaitsForTheEndOfItsPlan`.
