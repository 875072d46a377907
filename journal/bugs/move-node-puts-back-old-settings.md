# `move-node` put back old settings

**Found by.** Independent testing of 34ed3f93, as a lead beside [the old charter](move-node-puts-back-an-old-charter.md).

**How it showed.** An administrator set `retention_days` to 400 on each machine, and later moved the nodes as the runbook said. Each came back with the default of 30, and with no word.

**Cause.** The runbook put the provider's copy of a node's folder over the node's own. The command cannot know what has changed on the machine. Every other file in the copy went back too, such as the lists of revocations and the note of a forfeit.

**Fix.** `move-node` also writes `NAME.move`, with only the new addresses, the zone, any new certificate and the charter. A node merges those into its own settings as it starts, and takes the charter only if that is newer. The whole copy is now only for a folder that is lost.

**Cost.** A step of the runbook has changed. Whoever still puts the whole copy over a node's folder gets the copy's settings.

**Test.** `e2e.TestANodeThatMovesKeepsTheSettingsThatOnlyItsMachineHad` and `node.TestAPlaceChangesOnlyTheAddressesAndNeverPutsBackAnOlderCharter`.
