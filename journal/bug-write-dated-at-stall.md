# A write that waits out a stall is dated at its start

Found by reading the code of handoffs.

**How it showed.** A cancellation was sent as the log stalled for 3 s. Its timeline dated it at the start of the stall, with no `at_latest`.

**Cause.** A write is dated by the last clock readings before it in the log. A node holds writes back only once those are 0.7 s old.

**Why it is open.** In the log such a write looks like one that was answered just before the stall, so doubting it would put the last writes before every outage in doubt. The date is at most 0.7 s before the request was sent. Nothing was built.

**Test.** `TestKnownIssueAWriteThatWaitsOutAStallIsDatedAtItsStart`.
