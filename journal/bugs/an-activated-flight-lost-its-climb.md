# An activated flight lost its climb

**Found by** reading, while the guesses at the ground were taken out. A flight that was activated, and still stood on its pad, changed its route. If the line did not say `takes_off`, the new plan held no climb.

**Cause.** Every activated flight was taken to be in the air.

**Fix.** The climb is left out only if the present plan reaches no lower where the new route starts. At first only the plan's first volume was looked at, and a tester then cleared a rival across the climb of a drone that stood at its customer.

**Cost.** A drone that changes its route straight above its pad holds the sky beneath it.

**Test.** `api.TestAnActivatedFlightHoldsItsClimbWhileItMayStandOnItsPad`. It replaces a test that demanded the hole, and still demands no climb away from the pad.
