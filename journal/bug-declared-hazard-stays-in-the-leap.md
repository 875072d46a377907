# A hazard that was declared in a leap stays there

- **Found by:** independent testing of the operator's tools.
- **How it showed:** A flight was declared contingent, with a volume, while every clock was an hour ahead. Once time was set back, a rival was cleared into that volume.
- **Cause:** A set-back moves only the hazards that the index drew.
- **Fix:** None yet, and none was tried. Moving declared volumes changes the index's verdicts, and must keep their order in time. The manual says to declare them again.
- **Test:** `index.TestKnownIssueAHazardThatWasDeclaredInALeapStaysThere`.
