# History has holes at stalls and after lost disks

Both are open. In each, a node answers `no_history`, and never anything false.

**Found by** independent testing of 89deb96, and a reading of its manual.

**How it showed.** A busy pool has no history of a stall of over 2 s. And one run lost 30 s of history at every node, after lost disks and three removals.

**Cause.** A page is cut short at a change whose date is in doubt, [for every flight alike](three-times.md). A node also cuts only minutes that it has seen whole, and the open minute is in no snapshot. So a minute is lost if every node that saw its start loses its disk or leaves before it ends. That would explain the run, which was not repeated on real processes.

**What a fix needs.** None of these was built.

| Hole | Option | What stands in its way |
|---|---|---|
| A stall | Mark only the holdings whose dates are in doubt | A new signed format of page and of proof |
| A stall | Keep the page whole | It would prove a false date for the write that waited |
| A lost minute | Sign the part that a node has seen | Each node's part starts elsewhere, so no two sign the same page |
| A lost minute | Send the open minute with a snapshot | It is outside the state's hash, so one rival could have a node sign a false page |

**Test.** `TestKnownIssueHistoryLacksAStallThatAWriteWaitedOut`, `TestKnownIssueAMinuteThatNoNodeSawWholeIsLost`.
