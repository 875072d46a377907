# One right clock was not enough for a true report

**Found by.** An independent reading of the manual, whose promise had been weakened to match.

**How it showed.** Three clocks stood still through an outage of ten minutes. At those providers, each true report got 400 for being ahead, so a stray had no place.

**Cause.** Only the sender's clock, or one that no majority contradicts, could vouch for a date.

**Fix.** From pool version 5 any running clock does, for up to a day past the present. A report only starts protection, which any clock may do.

**Cost.** While one provider's clock is fast, a drone whose clock is as fast is no longer told so by a 400.

**Still open.** The report is taken, but judged by where the drone should be at the pool's present. Its log is that of a drone and a provider whose clocks are both fast, and there the date would hide a drone that is far ahead of its plan. That is part of `index.TestKnownIssueThreeClocksThatStoodStillHideAnOutage`.

**Test.** `provider.TestOneRightClockHasTrueReportsTakenAtEveryNode`.
