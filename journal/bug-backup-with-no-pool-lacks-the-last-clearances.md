# A backup that was taken with no pool lacked the last clearances

**Found by.** Independent testing on real processes.

**How it showed.** Four providers lost power just after one had eight flights certified, and the fifth founded a successor. That provider's nodes restarted with no majority, and a backup was taken from them. After its restore in the successor, two of the eight read as 404 with no flag, and a rival was cleared into their sky.

**Cause.** While the pool is away, a backup listed flights from the node's applied index. A node that restarts with no majority applies only as far as the commit that it had stored, although its log goes further. Its mirrors are sent only what is known to be committed, so theirs may not.

**Fix.** With no pool, the node replays its whole stored log into a second index, and the backup lists that one's entries. A node whose sibling holds the seat, runs and has a log answers 503, so the command goes on to the seat.

A backup from stopped nodes' folders never had the mistake: it replays every stored entry of each folder, and takes the longest log.

| Option, not built | Why not |
|---|---|
| No backup until the node has once been fresh | The pool may never return, and the book would be lost with it |
| Flagging from the book's drafts | A draft has no plan, and a refused filing leaves one too |

**Cost.** A backup with no pool replays the log from its snapshot, and holds a second index in memory meanwhile. It may list a change that was never committed, which a restore then flags `undone` although nobody was told of it. If the seat's node runs and cannot give a backup, it must be stopped first.

**What remains.** If the log cannot be replayed, the backup is as before, and the node logs a warning. Nor can a backup have an entry that no surviving disk of the provider holds. `TestKnownIssueABackupWithNoPoolLacksWhatADamagedLogHides` and `TestKnownIssueABackupWithNoPoolLacksWhatNoOwnDiskHolds` show each through to the restore.

A refusal in place of the warning would leave a provider whose only node has a damaged log with no way to save its book. `airpact backup` reads stopped nodes' folders only once they have met a successor, and that too needs a sound log. A refusal that an option overrides would do, and is left to try. So is taking the missing entries from a rival's export, where one has them. Neither was built.

**Test.** `TestABackupFromARestartedNodeWithNoPoolHasItsLastClearance`, `TestABackupWithNoPoolHasTheFlightsThatItsNodeHasYetToApply`, `TestABackupWithNoPoolFlagsWhatASuccessorLacks` and `TestABackupWithNoPoolComesFromTheSeatIfThatRuns`.
