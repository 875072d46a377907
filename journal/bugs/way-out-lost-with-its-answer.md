# A way out's waypoints were lost with its answer

**Found by** independent testing of 34ed3f93.

**How it showed.** After a lost answer, `airpact exit` said that there was no way out, although the plan had been replaced. The console forgot the waypoints at a reload, and a colleague never saw them.

**Cause.** They were only in the memory of the program that had read the offer.

**Fix.** The change carries them into the book, and the flight shows them as `leaving`. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** It needs pool version 7.

**Tests.** `TestTheREADMEsFlightLeavesAClosureFromTheCommandLine` and `TestConsoleTakesAWayOut`.
