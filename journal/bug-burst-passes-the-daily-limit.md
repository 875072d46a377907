# A burst of filings passed the daily limit

**Found by** independent testing of 89deb96.

**How it showed.** An operator with a limit of 1 MiB a day sent 200 filings of 60 kB to one node at once, while the pool took a second to answer. Nearly all were cleared.

**Cause.** Only filings that had had their verdicts were counted.

**Fix.** A node counts each of its own from when it begins. One that only such filings stand in the way of waits up to a second for their outcomes. Siblings still hear of each other's only once they are cleared, so a burst at three nodes can clear the remainder three times. That is a known issue. Holds in the book would end it, but would have to outlive their filings until the count is saved, and that was not built.

**Cost.** One more lock on the path of a filing.

**Test.** `TestFilingsThatAreUnderWayCountAgainstWhatMayBeFiledInADay`, and `TestKnownIssueABurstAtSeveralNodesPassesTheDailyLimit` for the rest.
