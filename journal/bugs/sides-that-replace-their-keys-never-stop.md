# Sides of a fork that replaced their keys never stopped

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Each side of a fork removed the other, and one side then replaced its nodes' keys. Once the cut had healed, both went on clearing the same sky.

**Cause.** A node asked a removed node, and let it ask, only under the key that it had at the removal.

**Fix.** Any node with the same first charter may ask. Each answer comes with its provider's signed updates, which lead from the key that the asker knows to the key that has answered (`node/key_history.go`). [The design](../which-side-stops.md) has the options that lost.

**Cost.** One more file in each folder. Whoever knows the first charter and can reach a peer port can read the list of members, and that provider's public keys and addresses.

**Test.** `e2e.TestTwoSidesOfAForkThatRemoveEachOtherAndReplaceTheirKeysStop` and `node.TestAHistoryKeepsEveryStepFromAnOldKeyToThePresentNodes`.
