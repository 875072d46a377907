# A late report puts a drone that two sources have parked back in the sky

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Both said `parked`, and the first one's last report from the air then arrived. The drone got a hazard.

**Cause.** The flight kept one landing, and the second source's had replaced the first's.

**Fix.** From pool version 7 each source keeps its own.

**Cost.** Each source on the ground logs a report every 4 s, where the flight did.

**Test.** `TestASourcesLandingOutlastsAnothers`.
