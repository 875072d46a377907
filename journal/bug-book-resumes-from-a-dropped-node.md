# A book that loses both holders resumes in silence

**Found by.** Independent testing. 89deb96 does the same. It is still open.

**How it showed.** One node was down, and no longer a holder. A credential was revoked. Both holders then lost their machines, and started from earlier copies of their folders. The book resumed from the third node with no wait or alarm, and the revoked credential filed a flight. The loss is beyond the fault budget. The silence is the bug.

**Cause.** Once every node has answered a recovery, the longest log stands. The pool is asked who the holders were only if some node is silent.

**Attempts.**

1. Applying the index's rule, `lacksAnswers`, to books too. The simulated book still resumed.
2. Having a node that lacks entries ask the pool, and wait unless a named holder has all of its own. The simulated book then waits, and the short simulations of books still pass. But nothing ends that wait. `--accept-loss` would have to reach the other emptied node, and note a cut only when this wait is what it ends, since the same option serves the index. The rule also makes a book whose nodes all answer depend on the pool after one lost disk. It was not kept, since without those parts the book would stop for good.

**Meanwhile.** After such a loss, list the credentials, and revoke again those that have come back.

**Test.** `TestKnownIssueABookThatLosesBothHoldersResumesUnasked`.
