# A drone in nine hazards has no way out

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A gust lifted nine drones of a show out of their plans. A drone nearby was offered nothing, and its own landing got 409.

**Cause.** A plan was excused only as many closures as a flight could remember, which was eight.

**Fix.** From pool version 7 there is no such limit, and a landing needs no look for edges. A way out also begins where any source has the drone, and not only the one whose clock is ahead. See [the design](../up-or-down.md).

**Cost.** A flight can keep 64 exits of about 30 bytes.

**Test.** `TestNoNumberOfHazardsRefusesALanding` and `TestAWayOutBeginsWhereAnySourceHasTheDrone`.
