# A hole in the store ends the backup unseen

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A folder was unmounted for 8 s. Every node went on with an age of 3 s, but nothing after the hole could be used for 12 hours. An emptied store went unnoticed for as long.

**Cause.** The shipper believed that an object which was put stays.

**Fix.** [The age comes from a list of the store](../backup-age-from-the-store.md), and a run with a hole is begun again.

**Cost.** One more request for each object, and a list each minute.

**Test.** `TestAHoleInTheStoreShowsInTheAgeAndIsMended`, and `TestASoundRunIsNeverBegunAgain` for false alarms.
