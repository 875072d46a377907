# A landing ended in the air, and an exit skimmed the ground

**Found by** independent testing of 34ed3f93.

**How it showed.** A landing from 220 m held only 150 m, and a rival was cleared beneath it. A flight that was filed as volumes was sent 800 m at 8 m above the ground, at a guessed speed.

**Cause.** Unknown ground was taken to be 150 m down for a landing, and to be harmless for an exit.

**Fix.** A landing holds the sky down to the lowest ground, or all of it. An exit crosses unknown ground only where its route does. A flight with no route is offered only a landing. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** Fewer exits, and a landing is blocked by any flight beneath it.

**Tests.** `detour.TestOverUnknownGroundAnExitFollowsTheRouteAtItsHeight` and `TestAFlightWithNoRouteIsOnlySentStraightDown`.
