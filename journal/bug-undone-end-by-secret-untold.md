# An undone end by secret was not flagged

**Found by.** Independent testing of tiers and forks.

**How it showed.** The flight was activated again, with no flag and no event.

**Cause.** The end left no record of what was told, and a read skipped every ended flight.

**Fix.** The flight's own provider records the end, and a read skips only a flight that has expired. An end at a rival that nobody reads at home is still not recorded: to undo it only holds more sky.

**Test.** `TestAnUndoneEndBySecretOrGivingBackIsFlagged` and `TestAnEndAtARivalThatWasReadIsFlaggedIfItIsUndone`. `TestKnownIssueAnUndoneEndAtARivalIsNotFlagged` shows what is left.
