# A log whose end was cut off passes the audit (open)

**Found by.** A reading of the manual, which stated the limit.

**How it showed.** A folder that lacked its last entries, and the flight in them, was called sound through the entry before.

**Why it has no fix.** An audit is given a folder and a charter. A node's saved commit and certified marks are in the same records as its entries, so a cut takes them too, and what is left is byte for byte what that node held a moment earlier. An audit that failed it would fail an honest copy from that moment. A seal over the log's end would not help: whoever hands over the folder can hand over the earlier seal. Comparing the last time with the auditor's clock would fail every stopped node, and so block a successor.

Only another copy can show the loss. The audit prints its last entry and time for that, and `successor found` passes over a copy that lacks what another knew to be committed.

**Test.** `TestKnownIssueALogWhoseEndWasCutOffPassesTheAudit` is expected to fail.
