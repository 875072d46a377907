# A fork forgot a drone that had reported from inside its plan

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A drone took off during a fork, reported to the side that lost, and fell silent. Its flight ended with its plan as if it had never flown. There was no flag and no alarm, and a rival was cleared into the drone's place.

**Cause.** Only a report that left its flight off nominal was recorded. A place moves no cursor, and a closed flight keeps none, so nothing could have shown the loss either.

**Fix.** From pool version 7, a flight keeps the time of its last take-off, even once it has closed. While the pool cannot certify, the book records a version with a new take-off. A branch whose last take-off is earlier, or that has none, flags the flight `undone`. The flag holds no sky: the operator must report or declare again.

**Cost.** Nothing but a number in a healthy pool. Otherwise one write of the book for each take-off, and a local read for each logged report. If the book is down too, a logged report waits a second for it, and is then answered.

**Not covered.** A report at a rival, or while the book is down, as before. Nor a second take-off, if the landing before it went only to the side that won: `TestKnownIssueAForkHidesATakeOffAfterALandingOnItsOtherSide`. The side that lost saw no take-off there. To tell of it, each logged report would need a note, and the notes would have to be compared with landings that other clocks have dated.

**Tests.** `TestAnUndoneTakeOffIsFlagged` and `TestAnUndoneTakeOffIsFlaggedAfterItsPlanHasEnded`.
