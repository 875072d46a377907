# Another source's report ends the hold of a replaced pass

**Found by.** Independent testing of 34ed3f93.

**How it showed.** After a revocation a ground station reported once with its credential. The drone's own reports with the old pass then held nothing.

**Cause.** Any logged report made the flight forget its replaced passes. It also knew only the first and the last.

**Fix.** From pool version 7 each source's record says whether it has shown the new pass, and a flight knows 16 passes. See [the design](../source-records.md).

**Cost.** A thief is shut out only by a report with the new pass, or by the flight's end.

**Test.** `TestAReplacedPassHoldsUntilItsOwnSourceShowsTheNewOne` and `TestEachReplacedPassThatASourceMayHaveHolds`.
