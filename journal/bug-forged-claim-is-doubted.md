# A forged claim and a dead mirror force the `majority` tier

This is open.

- **Found by:** a review of the rules for moved seats, and then shown in the simulation. It takes a changed program, so it has not been shown on real processes.
- **How it showed:** A lying leader gave one seat a claim in a rival's name, with no signature, and fell silent. One of that rival's mirrors was down. The four honest providers then answered `majority` until the mirror returned. Nothing was lost.
- **Cause:** A seat that drops a move doubts the provider that its claim names, and does not check the claim. A doubted provider counts only once all its nodes have followed the new leader.
- **Why it is left:** Whether a claim holds depends on the keys at its place in the log, and the seat drops that log unapplied. A check by the keys that it knows would miss a true claim under a new key, and so let one sky be certified twice. A check only where no change of charter comes first would be safe, but the liar can log one.
- **Test:** `TestKnownIssueAForgedClaimAndADeadMirrorForceTheWeakerTier`.
