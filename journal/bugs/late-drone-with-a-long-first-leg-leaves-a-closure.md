# A late drone with a long first leg was cleared to take off in a closure

**Found by.** A tester of the core.

**How it showed.** A plan's first volume was 1,200 m long and over. A restriction or a ground stop covered all of it, and the filing and the activation got yes. At 800 m both were refused.

**Cause.** A first volume that was too large to be a pad counted as no pad, and then nothing was checked.

**Fix.** From pool version 7 the drone may be anywhere in that volume, so all of its outline is checked, or a circle round that if it has over 256 vertices.

**Cost.** Such a drone is also refused for a closure at the far end of its first leg, which it would have flown through late.

**Over 10 km.** That search has no meter, so at first only one spot of a wider volume was checked, and a closure over the rest of it refused nothing. Such a search now has a fixed allowance of about 0.6 ms, counted alike at every node. If that runs out, or no circle of 250 km holds an intricate outline, the call gets 400 and is told to send a plan from where the drone is.

Two other ways lost. Refusing every late start from a wide volume would refuse plans in an empty sky. Keeping an intricate outline whole would let a flight whose past is cut off hold 20,000 vertices that no quota counts.

**Tests.** `index.TestAClosureOverALargeFirstVolumeRefusesALateDrone`, `TestAClosureOverAnyPartOfAWideFirstVolumeRefusesALateDrone` and `TestALateDroneIsRefusedIfItsFirstVolumeCannotBeChecked`.
