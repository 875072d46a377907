# A restore lifts a ground stop and says nothing

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A stop was made after a backup by hand. After the restore, a flight that it had held was activated.

**Cause.** A stop is only in the book, and neither the runbook nor the command had been told of stops.

**Fix.** The restore says that later stops are lost, and lists those in force. No operator has a working credential at that moment, so none can take off first. Nothing holds a copy from which the stop could be kept.

**Cost.** None.

**Test.** `TestARestoreSaysThatLaterGroundStopsAreLost`.
