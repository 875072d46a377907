# A needless `--accept-loss` locked operators out

Found by independent testing of the book.

**How it showed.** An emptied node was started with `--trust-disk --accept-loss` while its siblings ran with the whole book. Every issued credential then got 401.

**Cause.** The node noted a cut because its own log was lacking, before it had asked anyone.

**Fix.** It first asks its siblings. If one has a working majority, the node ignores the options for its book and catches up.

**Test.** `TestALossIsNotAcceptedWhileTheLogRunsElsewhere`.
