# A backup's entries were older than its book

- **Found by:** reading the code for backups.
- **How it showed:** A flight was filed between the backup's reading of the index and of the book, and closed before the book was lost. The restore could not give it back. And if one revocation finished in that gap while a second stayed pending, the restore took the first one's seals for a later revocation's, so a revoked secret still worked.
- **Cause:** The index was read only before the book.
- **Fix:** It is read again afterwards, behind a barrier. The first reading stays, for flights that leave the index meanwhile.
- **Tests:** `provider.TestABackupHasAFlightThatWasFiledJustBeforeItsMoment`, `provider.TestARestoreFinishesARevocationThatFollowedAnotherWhileItsBackupWasMade`.

## What is left

A node that is cut off from the pool backs up the entries that it last saw, so the second case remains there: `TestKnownIssueARestoreFromACutOffNodesBackupDropsAPendingRevocation`. Two cures were considered, and neither was built. Replacing the seals whenever a backup has a pending order would take honest drones' passes at every repeat of a restore. Refusing such a backup would leave none during an outage. A cure needs the book to record which seals it has given.
