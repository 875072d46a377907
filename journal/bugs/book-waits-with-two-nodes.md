# A book waits although two of its three nodes run

**Found by.** Independent testing of 89deb96, from the manual. The third case is fixed, and the other two are [assumptions](../../docs/assumptions.md).

| Case | Why it waits |
|---|---|
| Two went on alone, one is lost and the other reboots | The run in which the rebooted disk is an old copy is the same to both nodes, and there the lost one has the only copy of a write. No fix exists |
| The same in a successor, before the book has had a leader | The old pool's holders could be carried over. But the successor may lack the old log's last entries, and one of those may have dropped a holder. A recovery from that node would lose writes |
| The rebooted node was left behind at a gate, or cannot reach the pool | It could not have the pool open an era |

**Fix, for the third case.** A node whose own petition fails sends it to each sibling that it hears, on the stream that carries reports, and takes the pool's answer from the first that has one. The core names those siblings, at most once in an election timeout, so a pool that is down costs no flood of connections.

The model needed no change. Its pool gives the same answer whoever carries a petition, and the simulation already lets one land late or twice. A leader's naming of holders is never carried: it must hear when the pool undoes an answer, and only its own copy of the pool tells it that.

There is no gate. An earlier sibling answers with a report that has no holding, which counts as a failure. The fix cannot help a program that lacks it, so it first matters at the gate after version 6, and today for a node that is cut off.

**A seat that is left at a gate** counts as one that is down for the index, since its program cannot judge what follows. That is [listed apart](small-pool-lacks-a-seat.md). No check before the gate can rule it out:

- In a pool of one or two every provider signs, and `charter apply` refuses a gate whose signers have gone back. Take one run in which a seat stays upgraded, and one in which it goes back just after the last check. They are the same until the gate is proposed, and the first must pass it. In the second the seat is down, which stops so small a pool.
- In a pool of three, take one run in which the third provider is about to upgrade, and one in which it lies and never will. The other two see the same old program in both. If they wait in the first, they wait for good in the second, which gives each provider a veto.

**Test.** `TestASiblingAsksThePoolForARebootedNodeThatIsLeftAtAGate` in the simulation, `TestASiblingCarriesThePetitionOfARebootedNodeThatHasNoPool` on real replicas, and `TestKnownIssueABookWaitsForItsOnlyOtherHolder` for the first case.
