# A way out started where the drone no longer was

**Found by** independent testing of 34ed3f93.

**How it showed.** With one link 8 s late, a sibling offered an exit from 160 m away, back through the closure. A node that was cut off from the drone's custodian said that there was no way out.

**Cause.** A report from inside the same volume was not logged, so nothing showed that it had been missed. The read also dropped the error of a node that did know.

**Fix.** Every report from in or beside a closure is logged, and a node that lacks the last says `way_out_unknown`. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** One write for each such report.

**Tests.** `provider.TestANodeThatHasMissedAReportOffersNoWayOutFromAnOlderOne` and `TestExitAsksOnUntilANodeKnowsWhetherThereIsAWayOut`.
