# A restore that is cut at its end leaves a drone no pass (open)

**Found by** a comparison of the manual with the README. It had had a row, which went when [an old pass began to keep its drone's place](bug-replaced-pass-left-a-drone-unprotected.md). That mended the worst effect, and not the cause.

**How it showed.** A restore was cut at each of its writes in turn. Near the end, the drone's pass got 401 while the book was still closed, so nobody could read the new one. A restore is promised to be all or nothing. The drone's flight soon counts as nonconforming, and before the gate of pool version 5 its reports hold no sky.

**Cause.** The passes are replaced in the pool's log, and the book is then opened in its own.

**No fix was tried.** [One is left to try](restore-fills-an-unused-book.md): open the book first, with the order for new seals in the same write. Reads of a pass would have to wait for that order, and leaked passes would work until it is done. It was left for risk and time.

**Test.** `provider.TestKnownIssueARestoreThatIsCutAtItsEndLeavesADroneNoPass`.
