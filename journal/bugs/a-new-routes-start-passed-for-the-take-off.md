# A new route's start passed for the take-off

**Found by** a tester of [the fixes to the ground](../ground-is-a-range.md), on real processes. A drone 1 km from its pad filed a landing 8 m above the take-off's level, or a climb from its customer. Both held nothing of the valley beneath, and a rival was cleared there. The first case was new with those fixes.

**Cause.** A line's first point was taken for the take-off, though the flight had taken off elsewhere.

**Fix.** For a flight under way, it is so only if the present plan begins there, at that level. [Its detour](a-detours-start-passed-for-the-take-off.md) was missed.

**Cost.** A change of a route that trusts its take-off reads the flight first, which takes a barrier.

**Test.** `route.TestANewRoutesStartIsNotTheTakeOff`, and `api.TestADroneThatStandsAtItsCustomerIsNotAtItsTakeOff`, since a drone that has said `ground` is read by another path.
