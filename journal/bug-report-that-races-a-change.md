# A report that raced a change of plan was misjudged

**Found by.** Independent testing of the fix that judges a report by the plan of its time.

**How it showed.** A report from inside the plan, made milliseconds before a change, raised a hazard. One from outside both plans, made a second before, raised none.

**Cause.** The old plan was kept only up to the index's present, which trails. And a stray report from before a change still counted as no news, which only version 4 has reason for.

**Fix.** A change carries its node's clock, and the old plan holds until then, if that is within 1 s of the present. A fixed allowance would have excused true strays just after the change. The exception for stray reports is now version 4's alone.

**Cost.** Eight bytes in a change, and one in any other commit.

**Test.** `provider.TestAReportThatAChangeOvertakesIsJudgedByThePlanOfItsTime`.

**A wrong guess.** The first fix believed that clock for up to 10 s, to cover stalls. In a fault run, a node that was 3 s fast then had a true stray called conforming three times. A false alarm is the lesser harm, so in a stall this bug is still open. See `index.TestAFastClockKeepsNoReplacedPlanInForce` and `index.TestKnownIssueAReportJustBeforeAChangeInAStallIsCalledAstray`.
