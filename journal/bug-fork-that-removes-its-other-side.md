# A fork that removed its other side never ended

**Found by.** An independent reading of 89deb96.

**How it showed.** A liar cut four providers into pairs, and one pair signed the other's removal with it. After the cut had healed, both sides went on clearing the same sky. If one honest seat had gone over in time, the other side even certified.

**Cause.** The side that had removed the other heard it no more. Its forfeit withheld only the tier.

**Fix.** The removed nodes still accept the others' keys. So a node that has forfeited asks one node of every provider, removed or not, whom its pool lists. Each answers from a log that it has just proved fresh. If two providers list one that this node's fresh charter lacks, it stops for good (`node/parting.go`). The manual says [how it rejoins](../docs/trust.md#a-fork-that-removes-its-other-side), after which its operators are told what was undone.

| Not built | Why |
|---|---|
| Stop the removed side, on the others' word | That side may be the one that certifies |
| Demand a checkpoint that a majority of the earlier seats signed | The branches grow apart, so a node soon cannot tell whether the entry is in its own log |
| Rejoin with no administrator | Two seats would drop their logs at once beside a liar, which is beyond the budget. In the test's first form, the liar also fed them its old branch again |

**A pool of three.** There the other side has one honest provider, so the first fix never stopped anything. Take two runs, in which A and L have removed B and forfeited.

1. L lies, and clears flights with B too. B tells A so.
2. L is honest, and B lies. B tells A the same.

B's answer is a bare list, so A must stop in both or in neither. It now stops in both: if the pool had three providers, the removed one's word is enough. The second run then costs a wait for two administrators, where the first cleared one sky twice for good. A provider that stays is still not believed alone.

B could prove its word, with a checkpoint that L has signed over a log that holds a number which A has just drawn. An honest L signs none, and a bare majority stops serving after 5 s without a checkpoint. That needs a new command and message, and was not built.

**A pool of three that had already forfeited.** Independent testing on real processes showed that this never stopped. The node counted and asked only the charter from before the first uncertified removal, which a forfeited pool never renews. That had five providers, or lacked a newcomer. The node now replays its stored `charter-changes` from that charter, and asks everyone who has left since. One word is enough only from a provider that left a pool of three.

| Option | Outcome |
|---|---|
| Renew the note at each removal | Not built. A side of five that removes two, one at a time, would forget one of its two witnesses |
| Keep the charter from before each removal in the note | Built in 30 lines, and it stopped the fork on real processes. It adds a field to a stored file, and was left out only for that: it is a fix left to land |

If a change is missing, the node goes by the first charter alone, as before. That is so after 1,024 further changes, and can be at a node that skipped some with a snapshot: `TestKnownIssueANodeThatLacksAChangeOfTheCharterMissesALaterForkOfThree`. The second option would mend the first of those.

**Two sides that remove each other: a fix that works, and is left to land.** Neither side accepts a connection from the other. We let a node that has forfeited accept the removed nodes' keys, for this one question, in about 20 lines of `replica/mesh` and 10 of `node`. On real processes, with the liar still serving both sides for 20 s after the cut had healed:

| Pool | Removal | Before, one run | With both rules, two runs |
|---|---|---|---|
| 3 | By one side | Both sides go on | That side stops within 1.3 s |
| 3 | By each | Both sides go on | Both stop within 1.3 s |
| 5 | By each | Both sides go on | Both stop within 1.3 s |

Four tests of removals on real processes passed, as did `mesh.TestRemovedPeerIsCutOff`. It was left out only for risk: it changes whom the mesh lets in, too near a release for fault runs. The manual would also have to say how to choose between two sides that have both stopped.

**What remains.** That case is `TestKnownIssueTwoSidesOfAForkThatRemoveEachOtherNeverStop`. A node that joined after the removal, or that applied it under an earlier release, does not know the removed nodes' keys, and asks only the providers that stay.

**Cost.** Any two providers, removed or not, can stop a pool that has forfeited, until each administrator dismisses their word. So can the one that was removed from three: `TestKnownIssueALiarThatWasRemovedFromThreeStopsTheOtherTwo`. Each node that has forfeited dials one node of each provider every 3 s. Earlier releases drop those connections, so there is no gate.

**Test.** `e2e.TestTheSideOfAForkThatRemovesTheOtherStopsAndCanRejoin`, `e2e.TestTheSideOfAForkOfThreeThatRemovesTheOtherStopsAndCanRejoin`, `node.TestOnlyTwoProvidersWordOfAnotherPoolStopsANodeThatHasForfeited`, `node.TestOnlyTheWordOfOneThatLeftThreeIsEnoughInAPoolThatHadAlreadyForfeited` and `node.TestTheWordOfTheOneRemovedFromThreeStopsANodeThatHasForfeited`. The simulation has no part for package `node`, so its test of this bug could never have seen a fix, and those on real processes replace it.
