# A Matrice 400 was timed as a Mini

**Found by** independent testing of 34ed3f93. Its flight of 11 minutes held sky for 48.

**Cause.** Any DJI model that is not listed may be flown by DJI Fly, which can fall back to 2.5 m/s.

**Fix.** The Matrice 400 and 4D are listed. Listing the slow models instead would give a new Mini too little sky, so an unknown model is still slowed, and the manual says so.

**Cost.** The list must grow with DJI's range.

**Test.** `route.TestAMiniMayCrawlWhenItIsToldToHurry`.
