# An activation's repeat was refused what it had done

**Found by.** Independent testing of 89deb96.

**How it showed.** A keyed activation's answer was lost, a colleague changed the plan, and the retry got 412.

**Cause.** `Activate` bore no name.

**Fix.** From pool version 5 it does. Nodes remember activations with filings, so that they push out no other call. A repeat that the index refuses gets the first verdict, with the pass that is in force. A flight that has closed since still gives 410: a 200 would send a drone into sky that is free.

**Cost.** Eight bytes in the command. Activations share the memory of filings, so a busy node forgets both sooner, and then answers such a repeat 504.

**Test.** `api.TestARepeatWithAKeyDoesNotUndoWhatAColleagueDid`.

**Withdrawn.** The first verdict could show [a slot that a rival had taken since](repeated-activation-clears-a-slot-that-is-gone.md).
