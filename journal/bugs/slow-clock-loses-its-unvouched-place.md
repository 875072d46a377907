# A slow clock's report with a replaced pass holds no place

**Found by.** Reading the fixes for version 7, and then a test of the index.

**How it showed.** Two devices named no source and had a replaced pass. One had a clock that was 30 s slow. Its report was answered as holding a place, and a rival was cleared onto it.

**Cause.** A source kept the two unvouched places with the latest dates, so the new place was dropped at once.

**Fix.** If the place with the earliest date may be ahead of the next, the next goes instead. The place with the latest date always stays. Keeping every doubtful place was rejected by reading: a backlog would then push out the drone's newest place.

**Cost.** None. A source still has two such places, so they cannot follow three unnamed clocks.

**Test.** `TestASlowClockKeepsItsUnvouchedPlace`.
