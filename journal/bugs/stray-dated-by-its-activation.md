# Two releases diverge on the date of an F3548 stray

**Found by.** Independent testing of the fixes for version 7.

**How it showed.** Three fast clocks dated an intent's activation, and were then corrected. Its next write was off nominal. Nodes with the new program reached another hash than those with v0.6.0, and stopped.

**Cause.** A stray is dated by its first stand-in, but no earlier than its last state. Stand-ins were behind the gate, and that bound was not. It changed nothing unless the present had gone back.

**Fix.** The bound is never later than the present. With no stand-in the date is then the present, as in v0.6.0.

**Cost.** None. The bug was in no release.

**Test.** `TestAStrayIsDatedByThePresentAlthoughFastClocksDatedItsActivation`.
