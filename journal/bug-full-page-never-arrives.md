# A full page never arrives over a thin link (open)

**Found by** a reading of 89deb96, during independent testing.

**How it shows.** At 4 Mbit/s, the Go client gives up every try at a page of 4 MiB. At 8 Mbit/s it arrives. The Python and TypeScript packages have the same limit.

**Cause.** A try ends after 6 s, even while its answer is arriving.

**What would fix it.** Each client could count those 6 s from the last bytes that came, with a floor on their pace, so that a node which trickles is still left. That has not been built. Meanwhile, the Go client's `AttemptTimeout` can be raised.

**Test.** `TestKnownIssueAFullPageNeverArrivesOverAThinLink`.
