# A live copy of a lone node takes away closed flights

[A later page](audits-and-departures.md#a-live-copy-of-a-lone-node-no-fix) gives the two runs that nobody can tell apart.

**Found by** `airpact chaos --nodes 1 --duration 70s --seed 11 --faults twins,bare-majority,snapshot,kill,partition`. It failed in two runs of three.

**How it showed.** A flight of the twinned provider was cancelled or ended, and a later read got 404. The node logged "the book has lost the records of some closed flights".

**Cause.** A copy of a provider's only node holds a whole book, and the provider's keys. It archives the closed flight in its own book, and tells the index to forget it. If that reaches the original before it has archived the flight, the only record is on the copy's disk. The checker is right, and is unchanged. With three nodes the copy has no majority of the book, and archives nothing.

**Fix.** None. The pool cannot tell the copy from the provider. The original could keep what it is told to forget, but not if it catches up from a snapshot, which lacks the flight. A delay before forgetting helps only against a shorter cut. No sky is freed, the id stays spent, and no rival is harmed.

**Test.** `provider.TestKnownIssueALiveCopyOfALoneNodeTakesAwayClosedFlights`.
