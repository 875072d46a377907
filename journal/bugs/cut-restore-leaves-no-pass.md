# A restore that is cut at its end left a drone no pass

**Found by** a comparison of the manual with the README. It had had a row, which went when [an old pass began to keep its drone's place](replaced-pass-left-a-drone-unprotected.md). That mended the worst effect, and not the cause.

**How it showed.** A restore was cut at each of its writes in turn. Near the end, the drone's pass got 401 while the book was still closed, so nobody could read the new one. A restore is promised to be all or nothing. The drone's flight soon counts as nonconforming, and before the gate of pool version 5 its reports hold no sky.

**Cause.** The passes are replaced in the pool's log, and the book is then opened in its own.

**Two fixes were worked through,** and at first neither was built.

| Option | Outcome |
|---|---|
| [Open the book first](../restore-fills-an-unused-book.md), with the order for new seals in the same write | Reads of a pass must wait for that order, and leaked passes work until it is done |
| Write all but the opening together with that order, and have a duty open the book once the order has ended | It has neither cost, and needs one more stage |

Both would pass the test, and neither would get a drone its pass sooner. A restore retires the provider's credential, and only `airpact restore` makes the next. Operators get 401 until that credential has confirmed theirs. So the administrator must run the cut restore again before anyone can read a pass, just as now. A real fix would keep each old pass until its operator can read the new one, which lets a leaked pass work for as long.

**Fix.** The first option. One write opens the book and orders the new passes, and the duty that finishes revocations finishes that too. A closed book has then replaced no pass. Neither feared cost arose. No read needs to wait, because the restore and its repeats succeed only once the order has ended, and the command makes credentials only after that. A leaked pass works until the order ends, as it did while the book was closed. The records that carried an order from one attempt to the next are gone. There is no gate, since a fork could already leave that order in an open book.

**What it gains.** A restore is all or nothing again. The administrator must still repeat a cut command, and confirm the credentials. But while drones lack passes that repeat no longer fills the book again, which has taken 65 s.

**Test.** `TestARestoreThatIsCutAtAnyWriteIsAllOrNothingAndBeginsAgain`, and the cut at each write in `pass_replaced_test.go`, which took over the known issue's demand. Three tests had asserted that the book stays closed while passes are replaced. They now demand that a closed book has replaced none, and that an open one replaces all.
