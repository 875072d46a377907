# Later pages of a refusal for `may_outrank` were empty

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Twelve long plans were in the way of a filing with an empty `may_outrank`. Its refusal listed about five, so the next try was refused too.

**Cause.** A later page is a dry run, which ignores the list and so finds the plan clear.

**Fix.** A filing's later page lists what the dry run would outrank, less those that the list names.

**Cost.** None.

**Test.** `api.TestARefusalForMayOutrankListsEveryFlightOverItsPages`.
