# An undone change went unflagged by chance, or behind eight others

**Found by.** A test that failed once in 7,000 runs, and independent testing of 34ed3f93.

**How it showed.** A fork undid a `majority` change. The flight was not flagged, and a rival was cleared into the sky that its operator went by. That happened once in 8,000 times, and every time that the winning branch had over eight changes of which the book had no record.

**Cause.** A flight kept two bytes of each of eight tokens. Two bytes can match by chance. Past eight, `Entry.Succeeds` did not know, and answered yes.

**Fix.** From pool version 7, a flight keeps eight bytes of each of 16 tokens, and a version that is not among them counts as undone. That alone would flag a flight which changes often just after the pool begins to certify again, since certified answers left the record as it was. So a certified answer now moves a record on once that is eight versions behind.

**Cost.** Eight bytes for each of a flight's last 16 tokens, and a flight that has been changed no longer shares [one block](../unread-flights.md) with its plan. The first draft set the list after the entry had been lodged there, where the collector would not have seen it. `TestALodgedEntryPointsToNothingThatCanBeFreed` caught that. A healthy pool still writes no record. A flight is flagged needlessly if it gets over eight new tokens in a row that its book never hears of while it has a record, or if a restore brings back a record that is over 16 tokens old. A version from before the gate is judged as before.

**Tests.** `TestATokenThatBeginsLikeAForebearDoesNotPassForIt`, `TestAnUndoneChangeIsFlaggedHoweverBusyTheWinningBranchWas`, and `TestManyChangesThatWereNeverRecordedAreNoLoss`, which needs the moving on.
