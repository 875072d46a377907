# A landing beside home holds a glide to the lowest ground

**Found by.** Independent testing of mission files.

**How it showed.** With `ground_elevation_m` of 300 to 450 m, a landing 2 m from home held a disc of radius 2,070 m. One in the terrain frame does so even at home.

**Cause.** Home's height is believed only within 1 m of home. Elsewhere the ground may be anywhere in the range. In the terrain frame, the range's top is compared with its bottom.

**Fix.** None yet. It holds too much sky, and never too little. Believing home further out needs a bound on the slope, which the request does not give. The terrain frame needs none, and has not been tried.

**Test.** `TestKnownIssueALandingBesideHomeHoldsAGlideToTheLowestGround`.
