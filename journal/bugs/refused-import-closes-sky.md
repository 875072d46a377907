# An import that named no real edition was refused, and closed sky

**Found by.** The manual admitted it, and independent testing of 34ed3f93 showed it.

**How it showed.** An import with `If-Match: 1` got 412 `wrong_token`. Its zones were added, and a cleared flight was flagged. Only the message said so.

**Cause.** [A loser of a race closes its own sky](lost-race-leaves-zones-open.md), and any lower number passed for an earlier edition.

**Fix.** From pool version 7 an edition's name ends in 24 bits of a hash of its authority, set and number. Only such a name can have lost a race, so a made-up one, or another set's, changes nothing. A bare number still replaces the edition that it names, since authorities have those stored. A true loser's refusal has the code `zones_added`. Its status stays 412 or 428, so that no program takes it for an import that is in force.

**Cost.** An edition is no longer a number. An import that names a replaced edition from before the gate closes nothing, and says so.

**Test.** `restrictions.TestAnImportThatNamesAMadeUpEarlierEditionChangesNothing` and `TestALosersAnswerBeginsWithTheZonesThatItHasAdded`.
