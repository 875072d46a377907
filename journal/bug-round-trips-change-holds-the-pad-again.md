# A round trip's change on the way holds its pad again

- **Found by:** independent testing of drones' holds.
- **How it showed:** A round trip that had reported only from the ground diverted after its landing volume had begun. A rival was refused its pad two minutes later.
- **Cause:** `hasLeftPad` takes the landing volume for one that is stacked on the take-off.
- **Not fixed:** The drone has not been seen to leave, and that volume is all that keeps its place when the change drops it. To free it could clear a rival onto the drone. A report frees it.
- **Test:** `index.TestKnownIssueARoundTripsChangeOnTheWayHoldsItsPadAgain`.
