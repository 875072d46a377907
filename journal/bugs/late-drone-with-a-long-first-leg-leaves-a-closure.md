# A late drone with a long first leg was cleared to take off in a closure

**Found by.** A tester of the core.

**How it showed.** A plan's first volume was 1,200 m long and over. A restriction or a ground stop covered all of it, and the filing and the activation got yes. At 800 m both were refused.

**Cause.** A first volume that was too large to be a pad counted as no pad, and then nothing was checked.

**Fix.** From pool version 7 the drone may be anywhere in that volume, so all of its outline is checked, or its box if it has over 256 vertices.

**Cost.** Such a drone is also refused for a closure at the far end of its first leg, which it would have flown through late.

**Left.** That search has no meter. So of a first volume over 10 km across only one spot is checked, which catches just a closure that holds that spot.

**Test.** `index.TestAClosureOverALargeFirstVolumeRefusesALateDrone`.
