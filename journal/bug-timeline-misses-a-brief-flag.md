# A timeline left out a flag that came and went during a short lag

**Found by.** Independent testing of [the fix for outages](bug-timeline-misses-a-flag-in-an-outage.md).

**How it showed.** A provider's nodes were paused for a second, while an emergency was cleared over its flight and cancelled. 7 of 24 timelines had neither `flagged` nor `unrecorded`.

**Cause.** A node looked for flags in the ordered step only if the change was over 2 s old. But any lag that is longer than the flag hides it from the tracker.

**Fix.** A node looks however prompt it is, for the first 16 changes a second to restrictions, and as many to flights. Hazards were tried too, but the look and the tracker then chose different ones of a swarm, and a timeline showed 11 where it promises eight.

**What remains.** A brief flag beyond those 16, or of a hazard, can still be missed. With no bound, an import of 10,000 zones could hold up the log for 20 s at every node. Looking outside the ordered step needs the sky as it was, which the index does not keep.

**Cost.** A restriction, or a priority or shared flight costs each node a search in the ordered step. By their limits, those come to at most 64 ms a second. An ordinary flight or a report costs nothing more.

**Test.** `TestAFlagThatCameAndWentDuringABriefLagIsShown`, and `TestKnownIssueABriefFlagInABurstLeavesNoStep` for the rest.
