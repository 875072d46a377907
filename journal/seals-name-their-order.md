# A seal names its operator's latest revocation

A restore now [replaces every seal](restore-fills-an-unused-book.md), and no longer reads them. Revocations still use this design.

A restore must tell whether a revocation that was pending in its backup has since given a flight a new seal. It compared the flight with the backup's entry, and guessed if there was none. That was wrong both ways:

| Case | Result | Test |
|---|---|---|
| The backup's node was cut off, and had missed an earlier revocation's seals | A revoked secret went on working | `TestARestoreFromACutOffNodesBackupFinishesAPendingRevocation` |
| That node had missed the filing, and the plan was changed since | So did a revoked pass | `TestARestoreFinishesARevocationForAFlightThatItsBackupsNodeNeverSawAndThatHasChanged` |
| The flight was cancelled in the air since | Either mistake, for the secret that withdraws its hazards | `TestARestoreTakesBackTheSecretOfACancelledDroneOnlyIfItIsFromBeforeTheRevocation` |
| The backup had only a draft, and a second revocation followed | Honest drones lost their passes | `TestARestoreLeavesAloneARevocationThatHasFinished` |

The first and last were known. The others were found by reading while those were fixed.

## The rule

Half of a seal is random, and half names the latest order for new seals that its maker knew of. A first seal does so too, and a cancelled flight's hazards keep its seal. The backup has a note of every order up to the pending one. So a seal that names an earlier one, or none, is from before the revocation, and any other is from after.

Seals no longer follow from the order's nonce, so no order can bring back one that was taken away. Two orders have the same name once in 2³² pairs, and a flight then keeps its pass.

## What else was considered

- Numbering the orders, so that a restore could simply put the order back. A node that is cut off has no number that it knows to be above every seal's, and a lost book loses a counter.
- Trying every earlier nonce against each flight. That costs flights times revocations, and says nothing of first seals.
- One mark for all first seals. A filing that was repeated after the revocation had finished would look older than it.

## What is left

A restore replaces passes needlessly if its backup has both a pending order and the draft of a flight that is first granted after the book's loss and before the restore. The new book knows of no order, so that seal names none. The earlier rule got this case right by the draft's basis, but that is what let a changed flight keep a revoked pass. Test: `TestKnownIssueARestoreResealsAFlightThatWasFirstGrantedSinceTheLoss`.
