# An amendment drops pads and says nothing

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A region was redrawn as two polygons that met under a pad, and a rival was then cleared into it. A lower quota did the same, and so did the removal in the runbook for a lost key.

**Cause.** The index dropped each pad that was not wholly in one polygon. The charter does not list pads, so the changes that signers read did not show it.

**Fix.** From pool version 7 a pad stays while its middle is in its owner's region. Testing the whole disc against a union of polygons would need new geometry, and would still drop a pad for a border that moved by a metre. `charter propose`, `show`, `sign` and `apply` ask the index's own rule which pads would go, and print the command that registers each again.

Keeping a removed provider's pads for its return was considered. If they went on blocking, a provider that never returns would close its pads for good. If they slept, they would wake over whatever rivals had registered meanwhile, without the checks that a registration passes. A backup cannot carry them either, since the runbook takes it after the removal.

**Cost.** A pad may now reach up to 50 m into a neighbour's region, and cannot then be changed, only removed. Rivals can book a removed provider's pads until it registers them again.

**Test.** `TestAPadOutlastsASeamThatIsDrawnUnderIt`, `TestAnAmendmentNamesThePadsThatItDropsAndHowToPutThemBack`.
