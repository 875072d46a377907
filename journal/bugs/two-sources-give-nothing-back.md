# Two sources give nothing back

**Found by.** Independent testing of 34ed3f93.

**How it showed.** An autopilot and a tracker both reported with `give_back`, and the plan never shrank.

**Cause.** Giving back needed the report to leave no place at all, and the other source always had one.

**Fix.** From pool version 7 only the source's own places count. The others are booked against the shorter plan, so any that it no longer holds blocks by itself.

**Cost.** None.

**Test.** `TestTwoSourcesGiveBackAndEachKeepsItsPlace`.
