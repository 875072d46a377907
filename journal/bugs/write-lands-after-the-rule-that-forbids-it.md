# A write landed after the stop or the pad that forbids it

**Found by.** Independent testing of 34ed3f93. Suspensions, limits, shifts and F3548 had the same hole, by reading.

**How it showed.** A ground stop was answered and a flight read `accepted`, and then its delayed activation got 200. An operator was cleared into another group's pad, at a node that had yet to apply the pad.

**Cause.** The node checked once, by its own copies, and the index knew nothing of the rule.

**Fix.** From pool version 7 each change has a place in the log, and an older command is sent back. [Bylaws](../bylaws.md) has the design and its cost.

**Test.** `api.TestNothingThatABylawForbidsLandsAfterItsAnswer`, `f3548.TestAnIntentOnItsWayIsHeldToASuspensionThatIsAnsweredMeanwhile` and `index.TestAnEnactmentSendsBackOnlyItsProvidersRequestsForSky`.
