# A pool that had removed a successor's founders never stopped

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A long cut parted three providers from two. The three removed the two, and the two founded a successor, each by its runbook. Once the cut had healed both cleared the same sky, with no alarm. In a pool of seven both said `certified`.

**Cause.** The old pool checked notices only against its present members. It asked the removed nodes only under their old keys, and only if it had forfeited. The successor asked nobody.

**Fix.** A successor's charter lists the providers that it left behind, and its nodes ask them. It [stops](../which-side-stops.md) once two say that their pool runs. That also ends a successor founded with `--alone` whose majority returns, and one of two successors.

**Cost.** Two providers that were left behind can stop a successor with a lie. One that was founded before pool version 7 has no such list.

**Test.** `e2e.TestASuccessorStopsBesideAPoolThatRemovedItsFoundersAndTheyRejoin`, which goes on through the runbook, `e2e.TestOfTwoSuccessorsToAForkOnlyOneStops`, `e2e.TestALoneSuccessorStopsOnceTheMajorityReturns` and `node.TestASuccessorStopsOnTheWordOfTwoProvidersThatItLeftBehind`.
