# A drone that was switched off after its landing got a hazard

**Found by:** Reading 89deb96.

**How it showed:** A drone said `ground` for 4 s and was switched off. It kept its place, and was contingent two minutes later.

**Cause:** Its last place stood for 14 s of reports, so only a later one could free it. A report from the air might have been answered in that time, with no write.

**Fix:** From pool version 5 a place stands only for reports whose dates keep pace with run time, give or take 2 s. So when a landing is logged, the index knows the latest date that can have been answered, and cuts the place short there.

**Cost:** Reports from the ground must still go on for about 3 s. A backlog that is sent at once costs more writes.

**Test:** `index.TestADroneThatIsSwitchedOffSecondsAfterItLandsGetsNoHazard`, `index.TestALandingCutsNoPlaceShortOfAReportThatItStoodFor`.
