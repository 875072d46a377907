# No receipt can be had over the slowest links

**This is open, and no fix was tried.** Independent testing of the operator's tools found it.

**What happens.** [The fault budget](../docs/promises.md) allows a round trip under 1.5 s. On real processes with every node up, all 39 requests for a receipt got 429 at 1.1 s, and all 36 at 1.4 s. They succeeded at 0.85 s and at 0.6 s.

**Cause.** `Gather` takes a barrier and then asks its rivals, each of which takes a barrier of its own. That is at least three round trips, but a request has a fixed 4 s, and a witness's barrier a fixed 2 s. It is not known which limit real processes meet first.

**Test.** `TestKnownIssueNoReceiptIsGatheredOverTheSlowestLinks` uses a round trip of 1.4 s. It charges only one round trip for a barrier, so it shows only the request's limit, of which the test has its own copy. A fix must also be checked on real processes at 1.1 s. The control, `TestAReceiptIsGatheredOverSlowLinks`, uses 0.6 s.
