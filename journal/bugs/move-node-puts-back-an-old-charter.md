# Moving nodes by the runbook puts back an old charter

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A lone provider moved its three nodes, and copied their folders over their own as the runbook says. They then dialled each other's old addresses for good.

**Cause.** `move-node` rewrote each copy's `node.json`, and left its `charter.json` from before the move.

**Fix.** It gives the new charter to every copy in the provider's folder. With `--against` it does not, since that charter is a rival's word and the move is not yet in force.

**Cost.** None.

**Test.** `TestTheCopyOfAMovedNodesFolderHasTheCharterWithItsNewAddress`.
