# A mission that began in the air had its home at 0°, 0°

**Found by** independent testing of 34ed3f93, by reading. That is outside the file's own fence. The test for this found that such a line was also asked for a take-off's elevation, which it has no use for.

**Cause.** It had no home, and ground stations write zeros for that. The code asked for home, and then tried to take the question back. It read the list of questions in the same assignment, in an order that Go does not fix.

**Fix.** The file's home is its first waypoint, and its options say `takes_off: false`, so it is read back as it was granted. PX4 judges a fence by the aircraft's real home, which such a route does not give, and the manual says so.

**Cost.** None.

**Test.** `route.TestAMissionThatBeginsInTheAirHasItsHomeInsideItsFence`.
