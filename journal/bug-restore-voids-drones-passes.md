# Each restore voided the passes of an operator's drones

- **Found by:** independent testing of the administrator's tools.
- **How it showed:** A backup was made while a filing and a revocation waited for the pool. Both finished, and so did a second revocation. Each restore then replaced that operator's passes.
- **Cause:** The backup had no entry for the late flight, so any seal but the order's own passed for one that was never replaced.
- **Fix:** The book notes each order that it takes on, and a restore passes over those. The notes are never restored. A lost book has none, so its first restore still replaces the passes once. Marking a flight's first seal would avoid that, but would drop a revocation if the flight had been resealed before and the backup's node was behind.
- **Test:** `TestARestoreLeavesAloneARevocationThatTheBookHasTakenOn`; what is left is `TestKnownIssueALostBooksRestoreRepeatsAFinishedRevocation`.
