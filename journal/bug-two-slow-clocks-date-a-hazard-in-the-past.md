# Two slow clocks dated a hazard in the past

**Found by:** Independent testing of 89deb96.

**How it showed:** Three providers returned after 20 minutes, two with clocks that had stood still. A drone strayed into another flight, which was not flagged.

**Cause:** A hazard ended ten minutes after the latest time that two clocks read.

**Fix:** From pool version 5 the drone's own clock counts as the second, as far as an uncontradicted provider's bears it out. Going by one provider's clock alone was rejected on paper: a clock that restarted a day fast would stretch every hazard over tomorrow's flights.

**Cost:** A drone that has not reported since the outage has no such witness, which `TestKnownIssueTwoSlowClocksDateASilentDronesHazardInThePast` shows.

**Test:** `index.TestTwoSlowClocksDateNoStraysHazardInThePast`.
