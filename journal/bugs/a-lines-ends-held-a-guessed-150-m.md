# A line's ends held a guessed 150 m

**Found by** independent testing of 34ed3f93. The README's route flew 900 m above the sea over ground at 430 m. It held sky down to 738 m, and a rival was certified across its climb.

**Cause.** `groundOrDrop` took unknown ground to be 150 m beneath the aircraft. A drone in the air got the same figure.

**Fix.** [Unknown ground is a doubt](../ground-is-a-range.md): 400 before take-off, and the whole column in the air. An aeroplane's line held nothing at its ends, and must now say `false`. So must a mission with no take-off and no home, which was taken to begin in the air.

**Cost.** Such routes need `ground_elevation_m`.

**Tests.** `TestAnEndOverUnknownGroundIsRefusedUnlessItSaysFalse`, `TestAMissionWithNoTakeOffSaysThatItBeginsInTheAir` and `TestADroneInTheAirHoldsAllTheSkyOverUnknownGround`, in `route`.
