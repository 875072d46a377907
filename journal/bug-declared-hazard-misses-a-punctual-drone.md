# A declared hazard missed a punctual drone

**Found by:** Independent testing of 89deb96.

**How it showed:** A drone that sent no reports was declared nonconforming 200 s into its route. The hazard lay far behind it, and a rival was cleared 60 m beside it. A first report from before a declaration also [moved the hazard](bug-pad-report-moves-a-declared-hazard.md).

**Cause:** The hazard was drawn round the first volume that was still open, which is that of the slowest flight. Any place then replaced it.

**Fix:** From pool version 5 it is drawn round every open volume. The flight keeps that sky until it has a report that is surely later than the declaration.

**Cost:** Such a hazard has up to 32 volumes. With more open volumes than that, they are spread evenly, and can leave gaps.

**Test:** `index.TestADeclaredHazardHoldsEveryVolumeThatAnUnseenDroneShouldBeIn`, `index.TestALateFirstReportMovesNoDeclaredHazard`.
