# A holder's latest disk is put back in vain

This is still open.

**Found by** independent testing of [the manual's steps](../docs/holders.md#when-every-holder-has-lost-its-disk).

**How it shows.** One node is down. Both holders start without their `data/`, as when a volume is not mounted, and the book waits. An administrator stops them and puts back their latest `data/`. Status still says that they have lost entries, and a later reboot does not help. That leaves a restore or `--accept-loss`, although no write is missing.

**Cause.** The run on the empty disk leaves a mark of another log. `proveState` takes that as a sign that the true disk may lack entries, and notes so on that disk. A book [waits](bug-book-resumes-from-a-dropped-node.md) while every holder has that note.

**Workaround.** Reboot before the node starts on the true disk, which removes the mark. The manual's step now says so.

**Why it is open.** No fix has been attempted. One would change which disks a recovery believes, where a mistake loses writes, while the bug itself only makes a book wait.

**Test.** `TestKnownIssueAHoldersLatestDiskIsPutBackInVain`, and `TestAHoldersLatestDiskEndsTheWaitAfterAReboot` for the manual's step.
