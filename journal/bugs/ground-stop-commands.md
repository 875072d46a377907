# A ground stop could not be repeated, and hid its heights

**Found by.** Independent testing of 34ed3f93.

**How it showed.** After a lost answer, the advised repeat of `ground-stops put --until +20m` was refused and never sent. A stop with `--floor 0 --ceiling 120` was underground, held nobody, and was listed as a whole stop.

**Cause.** The advice did not pin the times, so the second run had another body. The list left heights out.

**Fix.** The advice gives the times. The command and the console name a stop's floor and ceiling, and what they are above.

**Cost.** None. A stop that is underground is still accepted, since a node may not know the ground.

**Test.** `TestTheAdvisedRepeatOfAGroundStopIsSent` and `TestAGroundStopIsListedWithItsHeights`, in `cmd/airpact`.
