# A fence's file name got the mission

**Found by** independent testing of 34ed3f93. `airpact mission --output NAME.fence.waypoints` saved the waypoints, and `MAP.KML` a plan.

**Cause.** Only the last ending was read, and with its case.

**Fix.** Both endings are read, in any case.

**Cost.** None.

**Test.** `TestAFilesNameChoosesAMissionsFormat`, in `cmd/airpact`.
