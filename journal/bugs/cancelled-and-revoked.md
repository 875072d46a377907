# A cancellation and a revocation together leave a drone no sky

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A flight was cancelled in the air, and another credential of its operator was revoked. The drone's reports held nothing, and a rival was cleared onto it.

**Cause.** A trail was a copy of a few chosen fields, which left out the replaced passes, and a revocation erased its key.

**Fix.** From pool version 7 a trail keeps them, and takes reports through the function that a flight does. See [the design](../source-records.md).

**Cost.** A thief with that pass can move the hazard until the flight is ended.

**Test.** `TestACancelledDroneKeepsItsSkyWithAReplacedPass` and `TestARevokedPassKeepsACancelledDronesSkyAndFreesNone`.
