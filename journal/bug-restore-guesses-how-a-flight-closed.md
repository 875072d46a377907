# A restore guesses how a flight closed

**Found by.** Reading the manual of 89deb96. It is still open.

**How it shows.** A flight flies and ends after a backup, and the book is lost. The restored flight is marked `unrecorded`, and may read as `cancelled`.

**Cause.** The index forgets a closed flight once the book has archived it. If the pool's log has been compacted too, neither says how it closed.

**What would fix it.** The pages of history show whether it was activated, if its plan had begun. A restore does not read them, and that has not been tried.

**Test.** `TestKnownIssueARestoreGuessesHowAFlightClosed`.
