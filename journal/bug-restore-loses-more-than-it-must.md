# A restore loses more than the backup's age requires (open)

**Found by** a reading of the manual of 89deb96.

**How it shows.** Every restored subscription lapses within an hour, and a removed one returns for that hour. A book that is in use, or was cut, takes nothing from a backup, so details that only the backup has stay lost.

**Cause.** A lost book cannot say which subscriptions were removed since. And [a restore fills only an unused book](restore-fills-an-unused-book.md), since merging brought back what had been revoked.

**What would fix it.** A resumed stream could confirm the subscriptions that it names. A second kind of restore could add only details whose plan is still in force. Neither has been built.

**Test.** `TestKnownIssueARestoreCutsEverySubscriptionShort` and `TestKnownIssueABookInUseCannotGetLostDetailsFromABackup`. [A guessed state](bug-restore-guesses-how-a-flight-closed.md) has its own page.
