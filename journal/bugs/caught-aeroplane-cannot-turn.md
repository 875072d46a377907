# A caught aeroplane cannot turn out of a closure (open)

**Found by** a tester of the clients, during the fixes to 34ed3f93.

**How it showed.** An aeroplane at 20 m/s was 200 m inside a closure. Its own routes on all 16 headings were refused, even with a margin of 5 m. A VTOL fared the same.

**Cause.** A winged line starts with no heading, so it holds 171 m all round the drone. The room in a closure is 75 m for any aircraft.

**Why it is open.** No fix has been built. The index does not know the aircraft, so a wider room would let every drone 100 m further into closed sky, and nearer to a stray. A route could take a starting heading, but a half turn at 20 m/s is still 171 m across. The likeliest fix is a gated room that grows with the speed that the drone's places show.

**Test.** `provider.TestKnownIssueACaughtAeroplaneCannotTurnAway`.
