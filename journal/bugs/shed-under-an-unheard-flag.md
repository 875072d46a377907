# A busy node shed the report of a drone under a closure

**Found by.** [A second tester](../testing-the-fast-paths.md), who compared the two conditions for shedding.

**How it showed.** A closure was confirmed over a drone. The drone then reported in bulk to a busy node that had yet to apply the closure, and got 429 `shed`. The manual says that a flagged flight's report is never shed, since its way out starts from its exact position.

**Cause.** The node asked about flags only before the barrier. After it, the node asked only whether the flight's entry was the same, and a flag does not change the entry.

**Fix.** `MayBeShed` now asks again all that does not depend on the position, which includes whether the book has the flight's name. The tracker sets a flag just after the closure is applied, so a report can still be shed in that moment. Its drone's next one is not.

**Test.** `TestNoReportIsShedThatANodeMayYetNeed`, for a closure that is unknown to the node.
