# In a pool of one, a retired node had the only sound copy

This is open.

- **Found by:** the long simulation, in seed 619 of the schedules with handovers.
- **How it showed:** A mirror was retired while the other was cut off, and the seat's disk was wiped 0.2 s later. The two that stayed waited for good.
- **Cause:** The retired node's disk counted as the second copy of its own retirement.
- **Why it is left:** A node learns what an entry does only by applying it. Not counting a copy for any entry that might retire its holder would let one refused update stop the log while the other mirror is down. A real node also refuses the retirement unless the others vote in the book, which the simulation does not model.
- **A check beforehand would not end it:** The node that stays can be cut off just after it has shown that it holds the log. The retirement's own entry, and any before it, then have their second copy at the leaver alone.
- **Nothing is lost:** The seat goes on from a copy of the retired node's log. The schedules draw this fault like any other, their administrator makes that copy, and the judge then demands every answer.
- **Test:** `TestKnownIssueAPoolOfOneStopsIfItsSeatsDiskIsLostDuringARetirement`, and `TestAPoolOfOneLosesNothingThatOnlyARetiredNodeHolds` for that seed.

Seed 1750 of the plain schedules later showed a fault of the simulation's administrator, who copied a retired node's damaged disk and trusted it. The node rightly refused that. The administrator now copies only a sound disk, as the manual says.
