# A backup from stopped nodes marks all the past as lost

**Found by.** Independent testing of 34ed3f93.

**How it showed.** After the runbook for a lost key, conformance listed every earlier month as lost.

**Cause.** Such a backup gave no reach, and the restore took that for 1970.

**Fix.** A listing's reach is its index's present, unless a running node knows better.

**Cost.** None.

**Test.** `TestABackupFromARestartedNodeWithNoPoolHasItsLastClearance`.
