# An activated flight lost its climb

**Found by** reading, while the guesses at the ground were taken out. A flight that was activated, and still stood on its pad, changed its route. If the line did not say `takes_off`, the new plan held no climb.

**Cause.** Every activated flight was taken to be in the air.

**Fix.** The climb is left out only if the new route starts away from the plan's first volume, or that reaches no lower.

**Cost.** A drone that changes its route straight above its pad holds the sky beneath it.

**Test.** `api.TestAnActivatedFlightHoldsItsClimbWhileItMayStandOnItsPad`. It replaces a test that demanded the hole, and still demands no climb away from the pad.
