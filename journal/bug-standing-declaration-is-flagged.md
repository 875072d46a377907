# A declaration that stood was flagged undone after a snapshot

**Found by.** A reading of the journal for cases that break a promise.

**How it showed.** On a bare majority a flight was declared twice, and its node started from a snapshot. The flight was flagged `undone`.

**Cause.** That node knew no hash of the log at the first declaration, and the flight showed only its last.

**Fix.** From pool version 5 a flight keeps the names of its last 16 declarations. One that is further back still counts as undone. The first attempt named each by its place in the log. Two tests then missed a true loss, since the winning branch had a declaration at the same place. A name now covers the command's random nonce.

**Cost.** Up to 10 bytes for each of those in a flight that has been declared.

**Test.** `provider.TestADeclarationThatStandsIsNotFlaggedAfterASnapshot`.
