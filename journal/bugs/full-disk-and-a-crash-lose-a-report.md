# A full or slow disk and a crash lost an answered report

**Found by** reading the fix that has [reports written before their answer](crash-of-the-taker-loses-an-answered-report.md).

**How it showed.** A rival's node could not write its spool, and was cut off from the flight's provider. It answered a report with 200, and was killed. The track lacked the report, and had no gap.

**Cause.** An answer waits only 200 ms for the disk, and the report then had no second copy.

**Fix.** From pool version 7 the taker first sends such reports to its own siblings. They keep them in their spools, and offer them as their own. [The design's page](../reports-kept-by-their-taker.md#when-the-disk-does-not-take-them) has the options that lost.

**Cost.** Each report is also listed in its batch, in about 60 bytes. While a disk is full or slow, each of its reports is sent to every sibling, and offered again by each.

**Left.** The message is not acknowledged. A taker that reaches no other node of either provider has nowhere to put a report, and a provider may have only one node.

**Tests.** `tracks.TestAReportOutlastsAFullDiskACutAndACrashOfItsTaker`, `TestOnlyOwnReportsThatTheDiskLacksAreLentAndEachOnce`, and `TestKnownIssueALoneTakerWithAFullDiskLosesAReportAsItCrashes`.
