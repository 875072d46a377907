# A delay did not wait out a closed region

**How it showed.** A region was closed for five more minutes, and a filing with `delay_up_to_s` of an hour got 409 `region_closed`, with no advice of a delay. A filing that a conflict had delayed into a closure was refused too, although later slots were clear. The manual promises the earliest clear delay, and a restriction is waited out.

**Cause.** The sweep knew only the sky, and terms were applied to the plan that it had found.

**Fix.** From pool version 6, each closure bars a range of delays, as a drone's place does. The plan that is found is still judged by the terms, so a mistake in the ranges cannot admit a flight. Dry runs, alternatives and a refusal's advice use the same ranges.

Two things are not exact, and each can only give a later delay or a refusal. A volume that the flight's old plan holds is excused only if it is held with no delay. And a plan's stays in a region past the sixteenth count as one, which bounds the ordered step's work at 4,096 ranges for each region.

**Test.** `index.TestAWindowWaitsOutAClosedRegion`. The index's model tries the end of each closure too.
