# A write at the end of an outage loses the outage's history (open)

**Found by.** Fault runs that demand a record of every moment.

**How it showed.** Two providers were down and a third's seat was killed. Every node's pages then skipped 11 s, although the sky was constant for all but the last moment.

**Cause.** Two fresh readings and one old one put the time in doubt. A write that was under way landed before the third, and a period of doubt with any change in it is dropped whole.

**Why it is open.** The period could be kept up to the time that the two clocks gave. But in the log they look just like two fast clocks, and history would then prove that the sky was unchanged after it had changed. No record is safer than a false one, so that was not built. Holding such a write until the third reading would change verdicts for history's sake.

**Test.** `TestKnownIssueAChangeAsTheMajorityReturnsLosesTheOutagesHistory` is expected to fail.
