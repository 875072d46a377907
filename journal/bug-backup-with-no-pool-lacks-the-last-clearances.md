# A backup that is taken with no pool lacks the last clearances

This is still open.

**Found by.** Independent testing on real processes.

**How it shows.** Four providers lost power just after one had eight flights certified, and the fifth founded a successor. That provider's nodes restarted with no majority, and a backup was taken from them. After its restore in the successor, two of the eight read as 404 with no flag, and a rival was cleared into their sky.

**Cause.** While the pool is away, a backup lists flights from the node's applied index. A node that restarts with no majority applies only as far as the commit that it had stored, although its log goes further. Its mirrors are sent only what is known to be committed, so theirs may not.

**A failed attempt.** With no pool, the node replayed its whole stored log into a second index, and the backup listed that one's entries. A mirror sent the command on to its seat. That passed on real processes, and was landed. We had argued that an entry which was never committed could cost only a needless flag.

Independent testing showed that this was wrong. Four writes got 504 in an outage, a backup was taken, and the pool returned and dropped them. A restore in that same pool took them as fact. A flight that had flown read `cancelled`, and another had a plan that never took effect, both with no flag. Two that stood were flagged `undone`, and could not be activated. That needs only an outage and a lost book, so it was worse than the bug, and the attempt was taken out.

It also did nothing if the log could not be replayed, or if no surviving disk of the provider held the entry.

| Option, not built | Outcome |
|---|---|
| Put the uncommitted entries in records of their own, which only a restore into a successor reads | It changes the backup's format. It is the fix left to try |
| No backup until the node has once been fresh | The pool may never return, and the book would be lost with it |
| Flagging from the book's drafts | A draft has no plan, and a refused filing leaves one too |

**A backup from stopped nodes' folders** does not lack these clearances, since it replays every stored entry of each folder and takes the longest log. So it too lists entries that were never committed, in the same records, and by the code it has the attempt's fault. That has not been run. It is made only once a node has met a successor, so it is not restored in a pool that has simply returned. But a write that got 504, and that the successor lacks, can be archived as fact there. The same separate records would mend that.

**Test.** `TestKnownIssueABackupWithNoPoolLacksTheLastClearances`.
