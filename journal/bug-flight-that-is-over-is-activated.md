# A flight that was over was activated

**Found by:** Independent testing of 89deb96.

**How it showed:** Three providers returned from an outage in which a flight's slot had ended. A rival was flying there, and the first flight's activation got 200.

**Cause:** An activation took any flight that had not expired, and pool time trailed by the outage.

**Fix:** From pool version 5 it gets 410 once the plan has ended by the soonest possible time.

**Cost:** The flight reads `accepted` until pool time catches up.

**Test:** `index.TestAFlightThatIsOverIsNotActivatedWhilePoolTimeTrails`.
