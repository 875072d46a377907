# Two slow clocks dated a hazard in the past

**Found by:** Independent testing of 89deb96.

**How it showed:** Three providers returned after 20 minutes, two with clocks that had stood still. A drone strayed into another flight, which was not flagged.

**Cause:** A hazard ended ten minutes after the latest time that two clocks read.

**Fix:** From pool version 5 the drone's own clock counts as the second, as far as an uncontradicted provider's bears it out.

**Tried:** Going by one provider's clock alone was built. It failed `TestADroneKeepsItsSkyWhileSlowClocksHoldThePresentBack`, since it refuses a plan that must only wait. No rule can do better: two clocks that stood still give the log of one that restarts 20 minutes fast. The first run needs a flight in 20 minutes flagged, and in the second that flag is false.

**Cost:** A drone that has not reported since the outage has no such witness, which `TestKnownIssueTwoSlowClocksDateASilentDronesHazardInThePast` shows.

**Test:** `index.TestTwoSlowClocksDateNoStraysHazardInThePast`.
