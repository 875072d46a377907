# Two cases in which a shipped backup is older than 10 s

**Found by.** The first was known. The second was found in designing [the check of the store](../backup-age-from-the-store.md).

**How it showed.** After a crash of all nodes, nothing new can be restored until a whole book has landed, and the age says so. And an object that is altered in the store ends its run unseen, until the next whole book or a proof.

**Cause.** The writes between the last object and a crash are in no tail. And a node holds only public keys, so it can list objects but not read them.

**Fix.** None yet. The first needs the tail to be rebuilt from the book's log, which a snapshot may have cut. The second could compare the store's checksums, but a folder has none, and S3's tags are not checksums under every kind of encryption. Neither was built.

**Cost.** None.

**Test.** `TestKnownIssueNothingIsShippedAfterACrashOfAllNodesUntilAWholeBookIs`, `TestKnownIssueAnAlteredObjectDoesNotShowInTheAge`.
