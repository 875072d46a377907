# No backup can be taken while the pool and one node are down

**Found by.** Independent testing of 34ed3f93.

**How it showed.** `airpact backup --accept-loss` failed after 30 s with 503, although two nodes held the whole book.

**Cause.** A book that has lost a holder takes no write until the pool drops that holder, and a backup began by recording itself in the book. The first guess was the barrier of the credential's check. A fix for that alone changed nothing, since two nodes still pass a barrier.

**Fix.** With `--accept-loss`, the record and the barrier each get 2 s, and the node then gives its own copy. The backup claims nothing after the last barrier that passed there. If the credential cannot be checked either, the caller must show both one that the local book knows and a proof of the provider's key. The command asks the node whose book is furthest on.

**Cost.** Such a download is in the node's log, but may be missing from the provider's events. A node that has been cut off since before both the key and the credential were replaced would take the old pair.

**Test.** `TestABackupIsTakenWhileThePoolAndTheBookHaveStopped`.
