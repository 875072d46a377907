# Each repeat of a filing read every earlier repeat's draft

**Found by.** A full run of the checks, after the fix that [keeps a flight's route through every change](../a-way-out-is-the-granted-flight.md).

**How it showed.** `usage.TestRepeatsAndStaleChangesDoNotFillTheBook` repeats one filing 1,200 times. Under the race detector it had not ended after 22 processor-minutes. Without the detector nobody had noticed.

**Cause.** A repeat looked for a route to keep in all the drafts of its version, and each repeat leaves one more.

**A wrong first fix.** It asked `Latest.LacksRoutes`, which knows only the draft that was granted, and forgets it at the first repeat.

**Fix.** A repeat reads no draft if the flight's latest one is of the same version and has no route. The test now takes 11 s under the detector.

**What remains.** A repeat of volumes that have kept a route still reads each earlier draft, up to the operator's room for drafts.
