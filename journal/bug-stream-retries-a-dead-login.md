# A Go stream tried a dead login for ever

**Found by.** Reading the fixes to 89deb96.

**How it showed.** With an unbounded `ResumeFor`, a stream whose login had been revoked neither resumed nor failed.

**Cause.** Every failed renewal counted as one failed try.

**Fix.** Renewals that fail for `RetryFor` end the stream, unless they fail on the network or with a 5xx or 429.

**Cost.** None.

**Test.** `TestAStreamOutwaitsItsIssuerButNotADeadLogin`.
