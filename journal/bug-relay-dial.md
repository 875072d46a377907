# No F3548 write was relayed at a round trip over a third of a second

**Found by.** Independent testing of the operator's tools.

**How it showed.** With providers 0.4 s apart, every write at a rival's node got 503, while all nodes were ready.

**Cause.** TCP, TLS and the relay's greeting take three round trips, and were given a fixed 1 s.

**Fix.** The dial gets 1 s and three of the charter's round trips. From a round trip of about 1 s, the write that opens the connection can still run out of its own time and get 503. The dial goes on, and the next write uses it.

**Test.** `TestAWriteIsRelayedOverASlowLink`.
