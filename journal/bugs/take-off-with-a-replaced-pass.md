# A drone that takes off with a replaced pass never counts as flying

**Found by.** Independent testing of 34ed3f93.

**How it showed.** It hovered for 75 s in a neighbour's flight, which was never flagged. A shift moved another such drone as if it stood on its pad.

**Cause.** An unvouched place had no course, and everything that asked whether a drone was in the air looked for one.

**Fix.** From pool version 7 such a place counts as aloft, starts the flight's silence, and is part of its hazard. See [the design](../source-records.md).

**Cost.** A thief's report can flag neighbours.

**Test.** `TestADroneThatTakesOffWithAReplacedPassCountsAsFlyingAndAsSilent`.
