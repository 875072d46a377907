# An aeroplane that sent its own volumes again was offered a hover

**Found by** a tester of the clients, during the fixes to 34ed3f93.

**How it showed.** An aeroplane repeated a postponement with no `If-Match`, or changed its details after it had given sky back. It lost its route, and was then offered an exit with a hover. So was a line that never halts.

**Cause.** The repeat saved a later draft with no route, and the sweep keeps only the latest. Any flight with no route passed for a copter.

**Fix.** A repeat saves what its first try did. Any other change to volumes keeps the last route, to say what the aircraft is. A timetable with no stops gets no offer.

**Cost.** Such a change saves its draft before its commit.

**Tests.** `provider.TestAnAeroplaneStaysOneThroughChangesToVolumes` and `TestTheRepeatOfAPostponementKeepsItsRoute`.
