# An import that lost a race left its new zones open

**Found by.** A review of the rule that [an import names its edition](../naming-an-edition.md).

**How it showed.** Two imports named one edition. The older file finished first. The newer got 412, and flights were cleared in its new prohibited zone until somebody sent it again.

**Cause.** The check of the edition refused the whole file, although only opening sky needs an order.

**Fix.** From pool version 5 the loser closes all that its file closes, in one switch, and opens nothing. It still gets 412. A zone that both files have, with different plans, gets the loser's version beside it as `NAME~2`. That switch moves the edition, so the winner's next import cannot lift those zones unseen. It is labelled as a loser's, so its repeat gets 412 again and adds nothing that a colleague has since lifted.

| Option | Why not |
|---|---|
| Add only the loser's new names | A zone that it widens or moves stays open |
| Give the standing zone both plans | It changes the winner's zone and token, can pass the limit on vertices, and has room for one schedule |
| Add only what the loser changes from the edition that it named | The index does not keep that edition. And an older winner could still open a zone that the newer file keeps |
| Close the sky on every 428 too | Somebody who forgot `If-Match` would flag every flight that a changed zone admits. A 428 closes sky only if the set changed while its node had the request |

**Cost.** A 412 no longer means that nothing changed. If the loser is the older file, it closes again what the newer has lifted, and flags flights there, until somebody imports again. A version beside a zone admits nobody. A switch is 17 bytes longer.

**Test.** `restrictions.TestAnImportThatLosesARaceStillClosesItsSky` and the two after it. `TestAnOlderImportUndoesNoLaterChange` still demands every zone of the later change exactly, and at version 5 now also the loser's. Fault runs demand the same through `check.JudgeEditions`, and now repeat imports whose answers were lost.

Two fault runs then reported an import that got 200, and its repeat 412. The Go client asks a node for signs of life during a slow import, and the rig had taken that 200 for the import's lost answer. The kept history of one run showed that the import had indeed lost its race. Against a stalled stand-in the rig misread 26 of 100 answers. It misreads none now that it loses only the answer to a try with a basis.

## A refusal hid what it had closed

An import with a made-up `If-Match` counted as a loser. It added its zones and flagged a flight, under a 412 that began with the refusal and said that the set had changed.

Editions only rise, so a name that is no lower number was never one, and that import now changes nothing. A loser's answer begins with the sky that it closed, and names the zones. Deleting the rule would bring back the bug above. A made-up lower number cannot be told from an old edition, since the index keeps only the last; check digits in an edition would tell, but change what every authority has stored, and were not tried.

**Tests.** `TestAnImportThatNamesWhatWasNeverAnEditionChangesNothing` and `TestALosersAnswerBeginsWithTheZonesThatItHasAdded`. Both fail with their rule taken out. `TestBeforeTheGateAMadeUpEarlierEditionIsToldWhatItHasClosed` sends `If-Match: 1`, which [version 7 can tell from an edition](refused-import-closes-sky.md). The answer names the zones first, and says only that it may have lost a race. Sent again, it adds nothing and says so.
