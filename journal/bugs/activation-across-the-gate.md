# An activation that was repeated across the gate got 412

**Found by.** Independent testing of the fix for repeated activations.

**How it showed.** A keyed activation succeeded in pool version 4. The plan changed, the gate passed, and the repeat got 412.

**Cause.** Version 4 names no activation, so the node found no earlier try, and was sure that there had been none.

**Fix.** Past the gate a node is not sure of a call that began before the last unnamed activation, and answers 504.

**Cost.** None.

**Test.** None now. The fix was [withdrawn](repeated-activation-clears-a-slot-that-is-gone.md), and 412 is the right answer.
