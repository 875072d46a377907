# A backlog beside a second source gives a punctual drone a hazard

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A tracker sent 21 s of reports, newest first. The autopilot's next report gave the flight a hazard of over 500 m for ten minutes.

**Cause.** A source could have eight places, but only six while another reported. Two live places were folded into one that counts as lost.

**Fix.** From pool version 7 a flight keeps 24 places of other sources, and folds lost ones first.

**Cost.** More than three other sources with full backlogs at one moment are still folded, which holds more sky.

**Test.** `TestOneSourceNeverFoldsAnothersBacklog`.
