# A backup with no reach marks all the past as lost

**Found by.** Independent testing of the fix to [backups with the pool and a node down](no-backup-with-the-pool-and-a-node-down.md).

**How it showed.** All three nodes crashed and one came back. `backup --accept-loss` worked, and its restore brought the flights back. `conformance` then said that all records up to the restore were lost.

**Cause.** A node that has passed no barrier since it started cannot say how recent its book is, so the backup's reach is unknown. A restore marks everything after the reach as lost.

**Open.** Nothing has been tried. The mark errs on the safe side, since that copy of the book may indeed be of any age. The date of the book's own last write would be a true lower bound.
