# Older reports from one volume fill the four places

- **Found by:** independent testing of drones' holds.
- **How it showed:** One older report came from outside the plan, and then four from one volume. A rival was cleared at the first.
- **Cause:** An entry keeps four older reports, and tells them apart by their points, because a change of plan can drop their volume.
- **Fix:** None yet. Evicting a report from the same volume first cures this case, but then `TestADronesPlacesAgainstItsReports` finds the place of a more recent report free (seed 279). That is worse, so it was not kept. Left to try: room for more reports, which changes the entry's layout.
- **Test:** `index.TestKnownIssueOlderReportsFromOneVolumeFreeAnotherPlace`.
