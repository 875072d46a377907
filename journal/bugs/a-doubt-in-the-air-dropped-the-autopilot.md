# A doubt in the air dropped the autopilot

**Found by** a tester of [the fixes to the ground](../ground-is-a-range.md), on real processes. A flying drone's line named PX4 and left out `takes_off`, or the ground. At PX4's 12 m/s it was outside its plan for 243 of 416 s.

**Cause.** A line in doubt fixes no one mission, so it was reserved as a plain line. On the ground that is refused, and in the air it was granted.

**Fix.** It also gets the mission that holds the most, which lands on any ground.

**Cost.** Such a plan has about twice the volumes.

**Test.** `route.TestALineInDoubtIsStillFlownByItsAutopilot`.
