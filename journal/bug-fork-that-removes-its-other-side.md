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

**What remains.** In a pool of three the other side has one honest provider, whose word is just what a removed liar would say: `TestKnownIssueAForkOfThreeThatRemovesItsOtherSideNeverEnds`. Two sides that have removed each other accept no connection from each other. A node that joined after the removal, or that applied it under an earlier release, does not know the removed nodes' keys, and asks only the providers that stay.

**Cost.** Any two providers, removed or not, can stop a pool that has forfeited, until each administrator dismisses their word. Each of its nodes dials one node of each provider every 3 s. Earlier releases drop those connections, so there is no gate.

**Test.** `e2e.TestTheSideOfAForkThatRemovesTheOtherStopsAndCanRejoin` and `node.TestOnlyTwoProvidersWordOfAnotherPoolStopsANodeThatHasForfeited`. The simulation has no part for package `node`, so its test of five providers became the one of three.
