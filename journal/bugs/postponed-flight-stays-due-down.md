# A postponed flight is still due down by its first plan

**Found by.** Reading the fixes for version 7, and then a test of the index.

**How it showed.** A flight was changed while its drone may have been up, and was then put off for five hours. A rival registered its landing pad. When the drone ran two minutes late, it was refused the pad that it had been cleared for.

**Cause.** The time at which a drone is due down was set at the first change in the air, and never again.

**Fix.** A plan that begins after the old plan's end, and not at once, is excused nothing, so its own end becomes that time. Resetting at every postponement was rejected by reading: a flight could then keep a rival's pad for good, by steps of a few seconds.

**Cost.** None. A postponement that overlaps the old plan still keeps the old time, with its hour of grace.

**Test.** `TestAPostponedFlightIsDueDownByItsNewPlan`.
