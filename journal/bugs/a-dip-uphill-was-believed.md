# A dip to a customer uphill was believed

**Found by** a tester of [the fixes to the ground](../ground-is-a-range.md), on real processes. A foot 60 m above the take-off lay inside the stated range of the ground, and the customer was 40 m lower. A rival was cleared there.

**Cause.** Only the sign of a height above the take-off was looked at.

**Fix.** Such a foot may touch down if it is in the known range.

**Cost.** It holds its column.

**Test.** `route.TestADipInMidLineGoesOnToTheLowestGround`.
