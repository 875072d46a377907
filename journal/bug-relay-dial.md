# No F3548 write was relayed at a round trip over a third of a second

**Found by.** Independent testing of the operator's tools.

**How it showed.** With providers 0.4 s apart, every write at a rival's node got 503, while all nodes were ready.

**Cause.** TCP, TLS and the relay's greeting take three round trips, and were given a fixed 1 s.

**Fix.** The dial gets 1 s and three of the charter's round trips. From a round trip of about 1 s, the write that opened the connection still ran out of its own time. So from 300 ms, nodes keep these connections open with a small request each 5 s. A write can still get 503 in the seconds after either node starts. An earlier dial cannot end that: at a round trip of 1.4 s, one that begins as the node starts takes 4.2 s, and the first write has run out of time. Holding back readiness would let a dead rival delay every start. The answer says that nothing was proposed.

**Test.** `TestAWriteIsRelayedOverASlowLink` and `TestTheFirstWriteOverAVerySlowLinkFindsItsConnectionOpen`. `TestKnownIssueAVerySlowRelayRefusesWritesJustAfterAStart` shows what is left.
