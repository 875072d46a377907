# Disks that are put back hide all later shipping

**Found by.** Independent testing of 34ed3f93.

**How it showed.** All three volumes were put back from a snapshot. A later fetch exited 0 with the book from before that.

**Cause.** The book kept its name, and runs are ordered by positions in its log, which had gone back.

**Fix.** A node that finds the store [further on than the book](../backup-age-from-the-store.md) renames the book.

**Cost.** A fetch then needs `--book`, as after a restore.

**Test.** `TestABookThatHasGoneBackIsShippedUnderANewName`.
