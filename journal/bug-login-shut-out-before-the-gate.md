# A login that was shut out before the gate kept its webhook

**Found by.** Independent testing of 89deb96.

**How it showed.** A contractor's role was withdrawn under pool version 4. After the gate, the contractor's webhook was still sent each new flight.

**Cause.** A grant of version 4 names only the issuer. Such grants ended only when somebody was shut out under version 5.

**Fix.** They all end at the gate. Noting a narrowing under version 4 would miss each one that 89deb96 made, since that kept neither the earlier settings nor an event.

**Cost.** Every webhook that a login put stops at the gate until it is put again. Passes that such a user had read last until their flights end, unless logins are turned off and on.

**Still open.** The gate could order new passes, as a narrowing under version 5 does. That order was tried just after a gate, and it also ended the pass of an activated flight whose operator had only an issued credential, since no node knows which operators a login has been. Every upgrade would then cut off drones in the air, so the moment is left to the administrator. `TestKnownIssueALoginThatWasShutOutBeforeTheGateKeepsItsPasses` shows the bug.

**Test.** `TestALoginsWebhookFromBeforeTheGateStopsThereUntilItIsPutAgain`. It replaces a test which demanded that the webhook outlast the gate.
