# A move erased a zone that only the node's machine knew

**Found by.** Independent testing of the fixes to `move-node`.

**How it showed.** A node got its zone in the `node.json` on its machine, as the guide says. `move-node` with no `@ZONE` exited 0, and the node came back with no zone.

**Cause.** The command looked for a zone only in the provider's copy of the folder, and the node took whatever the move said.

**Fix.** The command also asks the node, and refuses before it changes anything. If the node was down, it refuses to start on a move that names no zone, and says which file to edit.

Keeping the old zone lost. It could be false at the new place, and status would then say that the seats are spread when they are not.

**Test.** `node.TestAMoveNeitherErasesNorKeepsAZoneThatOnlyTheMachineKnows`, and `e2e.TestAMoveIsRefusedIfItWouldEraseAZoneThatOnlyTheMachineKnows`.
