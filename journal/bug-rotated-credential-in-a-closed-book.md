# A rotated credential changes operators in a closed book (open)

**Found by** a comparison of the manual's pages. One says that a rotated credential fails at every node, and another that a restore keeps changes which the folder's credential made.

**How it showed.** An operator was suspended, the provider's credential was rotated, and a backup was taken. The book was founded again from folders that were older than the rotation. The old credential lifted the suspension, and the restore kept that, and named the operator.

**Cause.** A new book knows only its folder's credential. It [takes changes of operators](restore-fills-an-unused-book.md#choices) before its restore, since 89deb96's manual says that such a change stands.

**Attempt.** Two words in the table of routes make those changes get 503 `not_restored`, like any other call, and `access/operators_early.go` is then needless. That ended the bug. Of the tests of restores in `api` and `provider`, only the list of what a closed book serves failed. It was left out because a script that follows 89deb96's manual would then fail in the middle of a restore, and no time was left to see that settle. **It is a fix left to try,** with a step in the changelog.

Dropping the changes if the backup has retired that credential was not built. It would lose the administrator's own, and miss a rotation that is later than the backup.

**Test.** `api.TestKnownIssueARotatedCredentialChangesOperatorsInAClosedBook`.
