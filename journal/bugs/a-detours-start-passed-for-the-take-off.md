# A detour's start passed for the take-off

**Found by** reading [the fix for a new route](a-new-routes-start-passed-for-the-take-off.md), and then shown on real processes. A drone stood at its customer, 80 m beneath its take-off, and took a detour onward. It held the sky from 390 m, and a rival was cleared across its climb at 345 to 365 m.

**Cause.** A request is read again once its flight turns out to be under way. Its detours were flown by another function, which never learned that.

**Fix.** The search is given the flight's present plan, and reads each find as a plain change of route would be read. So a detour that is taken holds the same sky as one that is offered and then filed. A refusal's advice to fly higher or lower had the same fault.

**Cost.** Each find of such a search is flown twice more. There are at most five to a try.

**Test.** `api.TestADetourFromACustomerHoldsItsClimbFromTheValley`.
