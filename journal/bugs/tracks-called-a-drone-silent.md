# Tracks lacked reports, and said that none had come

**Found by** independent testing of 34ed3f93. The short losses were known issues.

**How it showed.** Reports that were shed, came after a cancellation or with a replaced pass, or were taken by a rival that could not reach their provider were in no track. The track said that no report came, and `incident` found no drone and had no doubt.

**Cause.** Only `Report.publish` fed tracks, and by a message that could be dropped. A node took its own running for proof that nothing was missed.

**Fix.** See [reports kept by their taker](../reports-kept-by-their-taker.md), which also has the cost. `incident` names the provider's hazards in the area. A search and a track take their long turn again after the book's barrier, which had ended it.

**Tests.** `courier_test.go` and `spool_test.go` in `provider/tracks`. The fault runs' judge now fails an answered report that is neither in a leg nor in a gap.
