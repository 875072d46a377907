# A fork that removed its other side never ended

**Found by.** An independent reading of 89deb96.

**How it showed.** A liar cut four providers into pairs, and one pair signed the other's removal with it. After the cut had healed, both sides went on clearing the same sky. If one honest seat had gone over in time, the other side even certified.

**Cause.** The side that had removed the other heard it no more. Its forfeit withheld only the tier.

**Fix.** The removed nodes still accept the others' keys. So a node that has forfeited asks one node of every provider, removed or not, whom its pool lists. Each answers from a log that it has just proved fresh. If two providers list one that this node's fresh charter lacks, it stops for good (`node/parting.go`). The manual says [how it rejoins](../../docs/design/trust.md#a-fork-that-removes-its-other-side), after which its operators are told what was undone.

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
| Keep the charter from before each removal in the note | Built in 30 lines, and it stopped the fork on real processes. It added a field to a stored file, and was left out of 6fd9596b only for that. It has since landed in another form: see below |

**Two sides that remove each other: the first trial.** Neither side accepts a connection from the other. We let a node that has forfeited accept the removed nodes' keys, for this one question, in about 20 lines of `replica/mesh` and 10 of `node`. On real processes, with the liar still serving both sides for 20 s after the cut had healed:

| Pool | Removal | Before, one run | With both rules, two runs |
|---|---|---|---|
| 3 | By one side | Both sides go on | That side stops within 1.3 s |
| 3 | By each | Both sides go on | Both stop within 1.3 s |
| 5 | By each | Both sides go on | Both stop within 1.3 s |

Four tests of removals on real processes passed, as did `mesh.TestRemovedPeerIsCutOff`. It was left out only for risk: it changes whom the mesh lets in, too near a release for fault runs. The manual would also have to say how to choose between two sides that have both stopped.

**Both halves, as they landed after 6fd9596b.**

- *Who has left.* The node notes each leaver as its charter changes (`node/leavers.go`), and no longer replays the changes at each question. If a snapshot took it past several amendments whose changes it lacks, it takes each leaver to have left a pool of three.
- *Where that is kept.* A new field in `uncertified-removal.json` would need the gate, since 6fd9596b refuses unknown fields and would forget the forfeit. A pool that has forked may never pass a gate. So it is a file of its own, which that release ignores.
- *Who may ask.* A removed key gets no link in the mesh, so no code for messages, lanes, books or snapshots can be reached with it (`mesh/outsiders.go`). The test tries all 256 first bytes. Each answer costs a fresh read, which may go through the log, so a key gets one a second.

**A hole in the first trial.** It stopped both sides only because all nodes asked at about the same time. Five providers split into A, B, L and D, E, L. If A and D stop first, B hears one witness, E, and E hears only B. Each is still a majority with L, so both sides went on for good. `e2e.TestTheLastNodesOfTwoSidesThatRemoveEachOtherStop` shows it.

| Option | Outcome |
|---|---|
| A stopped node stays up as a witness | Not built. It fails once an administrator ends the process |
| Remember each witness | Not built. The liar can keep B from ever hearing D |
| In a pool of three with a silent provider, one removed provider's word is enough | Chosen. A false stop needs a forfeit, a removed liar and a whole provider down |

The test of who is believed alone had let every other provider be silent. They now answer, and silence has cases of its own.

**Choosing a side.** Neither log lists the other's providers, so nobody can just drop an index and rejoin. The manual has one side found a successor, which also sheds the liar and ends the forfeit. The others join with new keys, and their restores flag what was lost. `e2e.TestTwoSidesOfAForkThatRemoveEachOtherStopAndOneIsChosen` follows those steps on real processes, as does its like for three providers. Its first run showed that `airpact backup` read a stopped node only if that had met a successor. It now reads one that has parted too.

**A node that never knew the other side.** A node that had joined since the removal, or that a snapshot took past both an admission and a removal, had nobody to ask. If such nodes and the liar were a majority, both sides went on. From pool version 6 the charter's `departed` list has every removed provider, with its nodes, the version that removed it and the size of the pool that it left. A node that has forfeited adds those whose removal it has not seen certified.

| Option | Outcome |
|---|---|
| Ask peers for their lists of leavers | Not built. The liar could invent two leavers and stop a newcomer, or be the only peer left and name none |
| Record a removal only if its amendment says `remembers` | Not built. The liar may write the amendment that the others sign |
| Drop `removed-providers.json` for the charter's record | Not yet. A pool that forked before the gate may never pass it |

A newcomer cannot tell which earlier removals were certified, so it gives each of those providers a say too. That can cost a needless stop, and only in a pool that has forfeited. A successor's charter drops the records. `node.TestANodeThatNeverKnewARemovedProviderAsksIt` and `e2e.TestANodeThatNeverKnewTheOtherSideOfAForkStops` show it.

**What remained.** Each side knew the other only by the keys and addresses that it had at the removal. [New keys](sides-that-replace-their-keys-never-stop.md) have since been dealt with, and that changed who may ask.

**Cost.** Any two providers, removed or not, can stop a pool that has forfeited, until each administrator dismisses their word. So can the one that was removed from three: `TestKnownIssueALiarThatWasRemovedFromThreeStopsTheOtherTwo`. Each node that has forfeited dials one node of each provider every 3 s. Earlier releases drop those connections, so there is no gate.

**Test.** `e2e.TestTheSideOfAForkThatRemovesTheOtherStopsAndCanRejoin`, `e2e.TestTheSideOfAForkOfThreeThatRemovesTheOtherStopsAndCanRejoin`, `node.TestOnlyTwoProvidersWordOfAnotherPoolStopsANodeThatHasForfeited`, `node.TestOnlyTheWordOfOneThatLeftThreeIsEnoughInAPoolThatHadAlreadyForfeited` and `node.TestTheWordOfTheOneRemovedFromThreeStopsANodeThatHasForfeited`. The simulation has no part for package `node`, so its test of this bug could never have seen a fix, and those on real processes replace it.
