# A drone under a restriction gets no way out

This bug is open.

**Found by.** Independent testing of 89deb96.

**How it showed.** A restriction came over a drone that was 130 m inside its edge. Plans to turn back, to leave sideways and to land all got 409.

**Cause.** A new plan may keep an overlap only inside the old plan's volumes and times: see `overlap_kept.go`.

**Options.** These were weighed on paper, and none was built for this release. A refusal is better than a wrong clearance.

| Option | Why not |
|---|---|
| Grant any smaller or shorter overlap | A quick crossing by a new line is one |
| Grant the old outlines at other times and heights | A drone could go back into a closure that it has left, or land in its middle, and a chain of plans could stay for ever |
| Grant a room round the drone's place | The index knows a position only to 100 m and 14 s, and a plan needs its margins. A room that holds both also crosses a narrow closure |

**Test.** `index.TestKnownIssueADroneUnderARestrictionGetsNoWayOut`.
