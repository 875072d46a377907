# The console: displacing a flight unasked

Found by independent testing of 89deb96 in a browser.

**How it showed.** A filing with a priority displaced a flight, though the page said “Clear”.

**Cause.** The verdict is not redrawn while its button is held down, but the press consented to the newest verdict. That verdict could also be 3 s old.

**Fix.** A button carries the warnings that stood beside it. Every try checks afresh, and sends nothing if there is another.

**Cost.** One more dry run for each filing. A rival that files between that check and the filing is still displaced, since the API has no filing that is conditional on whom it displaces. Filing at priority 0 and then raising it would not close the gap: a rival at a priority between the two could file between the writes. `TestKnownIssueAFilingDisplacesAFlightThatCameAfterItsLastCheck` shows it.

**Test.** `TestConsoleCallsNoLessThanAFlightClear/aPressDisplacesOnlyWhomItNamed`.
