# A leader can take a rival's sky first (open)

**Found by** a reading of the manual of 89deb96.

**How it shows.** The leader reads a rival's command, files the same plan, and logs its own first. The rival gets a true 409.

**Cause.** The leader sees a plan before it has a place in the log. The log is that of a run in which the leader did ask first, so nothing proves the theft.

**What would fix it.** A plan's hash must be ordered before the plan is shown. That adds a round to every filing, and every later command must wait for a plan that may never be shown. It has not been built.

**Test.** `TestKnownIssueALeaderReadsARivalsRequestAndTakesItsSkyFirst`.
