# Mission Planner ends a mission at command 0

**Found by** independent testing of 34ed3f93, from Mission Planner's source. It drops that row and all that follow. The aircraft then hovers or returns from mid-mission, outside its plan.

**Cause.** Command 0 was listed as harmless.

**Fix.** It is refused by name.

**Cost.** Such files must be edited.

**Test.** `route.TestCommandZeroIsRefusedByName`.
