# A stand-in refused its own intent's return

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A rival held a stray while its provider was down. The provider came back and the drone recovered, but the return to Activated got 409 for as long as the hazard lasted.

**Cause.** The write that would have withdrawn the stand-in was judged first, and the index took the stand-in for somebody else's hazard.

**Fix, from pool version 7.** The registry tells the index which stand-ins are the intent's, and those block it no more than its own hazard does. When they are withdrawn has not changed. Withdrawing them before the judging would have let a refused write free sky.

**A wrong first test.** It passed without the fix. Its off-nominal write kept the cleared volume, and an overlap that a flying plan already has is allowed. The test now replaces that volume, as the report did.

**Test.** `f3548.TestAnIntentsOwnStandInDoesNotRefuseItsReturn`.
