# A mission's fence ignored the heights that were asked for

**Found by** independent testing of 34ed3f93. With `?above=takeoff`, the fence's ceiling was 452 m for a flight at 55 m.

**Cause.** Only members named `volumes` were converted.

**Fix.** The fence is converted too.

**Cost.** None.

**Test.** `api.TestAMissionsFenceHasTheHeightsThatAreAskedFor`.
