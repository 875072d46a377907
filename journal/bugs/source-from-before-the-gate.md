# A source that was heard before the gate counts as never heard

**Found by.** Independent testing of the fixes for version 7.

**How it showed.** A drone reported before the gate to version 7. After a revocation its ground station showed the new pass, and the drone's reports with the old one then held nothing.

**Cause.** The gate makes no records of sources, and a routine report is not logged.

**Fix.** A flight takes its first records from its places and its landing.

**Cost.** None.

**Test.** `TestASourceThatWasHeardBeforeTheGateIsNoStranger`.
