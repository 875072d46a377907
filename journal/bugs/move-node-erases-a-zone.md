# `move-node` erases a zone that was set on the machine

**Found by.** Independent testing of [the fix to `move-node`](move-node-puts-back-old-settings.md). 34ed3f93 has it too.

**How it showed.** A node's zone had been set in its own `node.json`. After a move with no `@ZONE` it had none, and nothing said so.

**Cause.** The command demands a zone only if the provider's copy of the folder has one.

**Open.** Nothing has been tried. Keeping the old zone would be wrong for a node that has left it, so the node should refuse the move or raise an alarm.

**Test.** `node.TestKnownIssueAMoveErasesAZoneThatOnlyTheMachineKnows`.
