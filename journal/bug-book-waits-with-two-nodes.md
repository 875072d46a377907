# A book waits although two of its three nodes run

**Found by.** Independent testing of 89deb96, from the manual. It is still open. These were weighed by argument, and none was built.

| Case | Why it waits |
|---|---|
| Two went on alone, one is lost and the other reboots | The run in which the rebooted disk is an old copy is the same to both nodes, and there the lost one has the only copy of a write. No fix exists |
| The same in a successor, before the book has had a leader | The old pool's holders could be carried over. But the successor may lack the old log's last entries, and one of those may have dropped a holder. A recovery from that node would lose writes |
| The rebooted node was left behind at a gate, or cannot reach the pool | It cannot have the pool open an era. A sibling could ask for it, but the program that is left behind is the earlier one, which has no such message |

A node that is left at a gate also counts as one that is down for the index. It cannot be made to hand over its seat first, for the same reason. `charter apply` already refuses a gate whose signers have gone back, and in a pool of one or two every provider signs. Refusing it for the third of three would give each provider a veto.

**Test.** `TestKnownIssueABookWaitsForItsOnlyOtherHolder` and `TestKnownIssueABookWaitsForARebootedNodeThatIsLeftAtAGate`.
