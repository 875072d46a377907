# A stream removed entries that its query had never shown

**Found by.** The journal admitted it, and independent testing of 34ed3f93 showed it.

**How it showed.** A reader queried an area in the second half of a large edition, and followed on from the cursor. It was sent removals of covers and zones that it had never seen.

**Cause.** [In that half](../instalments.md) a query left out what was yet to be removed, so that it showed one whole edition. The stream knew nothing of that.

**Fix.** A query hides nothing. In either half it waits if it meets an entry that is not of the edition that it would show. A wide query, or one of several areas, now follows that same rule, where it used to wait wherever it was. Both use one scan.

Dropping those removals from the stream would have spared the wait. But a resumed stream needs them, and its cursor does not say that it began at a query.

**Cost.** A query over changing zones waits for the second half too, so the leader now takes over both halves from an importer that has gone.

**Test.** `index.TestBetweenInstalmentsAQueryLeavesNothingOutAndAScanElsewhereDoesNotWait`. `TestBetweenInstalmentsEachQueryAndGrantGoesByOneWholeEdition` demanded that a query over a lifted zone never waits, and now demands that it waits just while that zone is leaving.
