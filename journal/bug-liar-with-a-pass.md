# A liar with a pass can move or land a drone

**Found by.** An independent reading of the manual, whose promise had been weakened to match. The promise is back, and the bug is open.

**How it showed.** A stray had reported at a rival with its pass. That rival logged a false `ground`, which freed the place and withdrew the hazard.

**Cause.** A pass is a bearer token.

**No fix exists** while drones report with it alone. Take two runs in which the flight's provider is down. In one the drone lands and says so at the rival, and in the other the rival makes that up. The request holds no secret that the rival had not seen, so the commands are the same bytes. Ignoring both would keep every such drone's places for ten minutes, and stop it at its ninth. The same pair holds for a true stray and a false one over 5 km out, whether reported or declared.

A signature by the drone on each report would tell them apart. But the pass must go on working for every released client, so a liar would send the old kind.

**Test.** `index.TestKnownIssueALiarWithAPassMovesOrLandsADrone`.
