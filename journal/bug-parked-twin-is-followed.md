# A parked spare that booted with the drone was taken for it

**Found by.** Independent testing of the fixes to 89deb96.

**How it showed.** A spare with the same system id stood 10 m from the pad. The drone lost its link for 15 s, the spare was reported as its landing, and a rival was cleared onto it. A spare whose stamps were 1.5 s ahead also made every true position look old.

**Cause.** Boot times within 6 s counted as one, and so did places within 200 m.

**Fix.** `internal/mavlink/twins.go` notices two clocks that both go on by turns, or two places within a second while heartbeats say armed and disarmed by turns. Unless their places tell the two apart, neither is then reported, so the flight is declared. The doubt outlasts the evidence, until one drone flies alone or it is clear that neither was armed.

Two turns were too few, since one short hop gives two, and that failed a test on real processes. Heartbeats by turns were not taken as evidence alone, since a link that repeats old frames gives them too. Nor does the bridge pick the likelier twin: the first second can already have made the spare the one that it follows.

**Cost.** A step of an autopilot's clock is followed 3 s later. For a second or two after it is first heard, a near spare can still be reported as the drone, in the air.

**Still open.** The spare was reported at first in 27 of the 132 cases below. Doubting every move that follows a disarmed heartbeat within 2 s of an armed one left none, but failed 17 of the 100 seeds of the bad link, so it was not kept. Such a position is now doubted only if it stands still where the drone's speed could not have taken it (`TestASparesFirstPositionsAreNotReportedIfTheDroneCouldNotBeThere`), which holds reports back for 2 s at most. That leaves 14 cases, all with the spare within 10 m of the pad. `TestKnownIssueANearSparePassesForTheDroneAtFirst` shows the bug.

**Test.** `TestAParkedSpareNeitherHidesNorLandsTheDrone` crosses four distances, eleven boot times and three moments of switching on. See also `TestReportsResumeOnceATwinIsSwitchedOff`.
