# A stray that a rival had held got 400 once its provider was back

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A drone flew away at 25 m/s for 100 s while its provider was down, and a rival held its volumes. Once the provider was back, every write got 400, and a flight was cleared onto the drone.

**Cause.** Off-nominal volumes must lie within the drone's reach since it strayed. A stand-in counted that from the first stand-in, but the provider's own write counted it from the intent's state, which had never changed.

**Fix, from pool version 7.** The provider's own write counts from the first stand-in too, and the intent's `StateSince` takes that time. So the reach outlasts the stand-in's withdrawal. A new field in the reference would have done the same, with a change to the snapshot's format.

**The first fix split the two programs.** It kept the new date from falling before the intent's last state, and did that even with no stand-in, so before the gate too. That changes nothing unless the present has gone back. Independent testing started three clocks 40 s fast and corrected them, and both upgraded nodes raised `diverged`. No recorded log has such a step. [That is fixed](stray-dated-by-its-activation.md), and also shown by `index.TestAStrayWithNoStandInIsDatedByThePresentThoughClocksWerePutBack`.

**Cost.** None.

**Test.** `f3548.TestAStraysReachCountsFromItsFirstStandInAtItsOwnProviderToo`.
