# One node's crash lost an answered report from its track

- **Found by:** independent testing of the fix that has [takers keep reports](../reports-kept-by-their-taker.md).
- **How it showed:** A node was killed just after its answer, and restarted with its disk. The track lacked 4 of 4 reports of a cancelled flight, and 3 of 3 that a rival had accepted while cut off. A leg was drawn past them, with no gap. With no crash, a cancelled flight's reports with a credential were not kept while the pool was down.
- **Cause:** The spool was written, and refused reports were sent on, only each 100 ms. And a credential's flight was looked for only among the index's entries, which forget a cancelled flight within a second.
- **Fix:** Every answer waits until its reports are written and sent on, though for at most 200 ms. A credential's flight is also looked for among the trails, as a pass's is.
- **Cost:** About 19 µs of processor time for each call.
- **Test:** `api.TestAReportOutlastsACrashJustAfterItsAnswer`, and `tracks/batch_test.go` for slow, hung and full disks.
