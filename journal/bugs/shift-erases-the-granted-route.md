# A shift erased a flight's granted route

**Found by.** A tester, in a mixed run of clients: 17 of 325 routes had no mission.

**How it showed.** A flight was shifted soon after a change or a detour, or had a change refused afterwards. Half a minute later its mission gave 404 for good.

**Cause.** A shift gives a version a new basis and saves no draft. The sweep took that for a version whose draft was lost, and made one from a dead draft, with no routes. That had the highest basis, so the next sweep deleted the true one.

**Fix.** Such an heir takes the routes of its own version's drafts, which is what a read would have found. Making no heir while the version has any draft would not do, since a late sweep may yet delete the draft of a refused attempt.

**Cost.** One more scan for each heir.

**Test.** `shifts.TestAShiftedFlightKeepsItsRouteThroughARefusedChange`.
