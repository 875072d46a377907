# A provider that returned to a successor flagged nothing

**Found by.** Independent testing.

**How it showed.** Four providers certified flights and changes while the fifth was away, and the fifth founded a successor. One of the four joined it and restored its book. A changed flight had its old plan, a cancelled one was live, and a new one read as cancelled. None was `undone`, so an operator could activate a flight and fly a plan that held no sky.

**Cause.** The flag comes from the book's note of what an operator was told, and only a `majority` answer leaves one. A successor is the one way in which a certified answer is lost.

**Fix.** A backup has the last version of each flight. The restore compares each with the index, and writes the note if the index neither has that version nor followed from it. The rest is as after a fork. A flight that the index lacks may have closed instead. It counts as lost only if the index has dropped no tombstone since, or remembers every id that it has dropped since and lacks this one.

Comparing cursors alone would not do, since the successor's cursor soon passes the backup's. Nor is every unrelated version a loss: after the retention period, a later flight may have the id.

**Cost.** One lookup for each flight of a backup. No format changes.

**What remains.** A flight whose older plan has run out in the successor, and whose tombstone has gone, reads as `ended` and `unrecorded`. It cannot be activated. A backup has no restrictions or raw reservations, so a lost one reads as a plain 404. Listing them in the backup would not be enough: they leave no tombstone, so one that was lifted since would read as undone too.

**Test.** `TestARestoreIntoASuccessorFlagsTheFlightsWhoseChangesItLacks`. `TestKnownIssueASuccessorLosesACertifiedRawEntryUnflagged` shows the rest.
