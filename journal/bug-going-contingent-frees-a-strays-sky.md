# Going contingent frees a stray's last sky

**Found by.** Independent testing of the fix that keeps that sky. 89deb96 never kept it.

**How it showed.** A USS lost its stray's telemetry, and the index kept the off-nominal volume that had ended. The USS then sent the same extents as Contingent, and a rival was cleared there.

**Cause.** A write loses its volumes that are over, and `applyOffNominal` withdraws all the intent's hazards.

**Not fixed.** No fix has been tried. The likely one keeps the index's hazard through a version that names no off-nominal volume.

**Test.** `TestKnownIssueGoingContingentFreesAStraysLastSky`.
