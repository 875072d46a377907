# A certified flight read `majority` after every node was killed

This is open.

- **Found by:** independent testing of the core, with a record of requests.
- **How it showed:** Every node was killed just after a `certified` answer, and three providers were started. The flight read `majority` until a fourth returned. With a second between, it did not.
- **Cause:** A node stores how far the log is certified with its next write. The three cannot tell that a fourth holds the entry.
- **Why it is left:** The only cure is to sync again before each answer, which doubles a node's writes and has every mirror sync. The same would still follow a restored disk, or at a sibling if that node stayed down. It was not built, since the error is on the safe side: the flight stays certified in fact.
- **Test:** `TestKnownIssueACertifiedAnswerReadsMajorityAfterEveryNodeIsKilled`.
