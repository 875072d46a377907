# One old flight takes a registered pad for good

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A flight that had once passed over the site changed its plan to the whole hub for the next hour, again and again. A plan could also take a pad at priority 1, and keep it at 0.

**Cause.** Any volume within the hour was excused, and the new plan renewed the right. Keeping a volume did not look at the priority.

**Fix.** From pool version 7 a late drone gets ten minutes in the pad, with a deadline unless it reports. A lower priority keeps a pad only for the flight that the drone is on. See [the design](../up-or-down.md).

**Cost.** None.

**Test.** `TestAnOldFlightTakesNoPadForLongOrForGood` and `TestAPadThatAPriorityTookIsNotKeptWithoutIt`.
