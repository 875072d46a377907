# The number of a provider's pads refuses a neighbour's flights

**Found by.** Independent testing of 34ed3f93.

**How it showed.** With 256 pads on one site, a rival's deliveries got 409 `pad_closed`, though none came within 300 m. With 24 pads on that ground they were cleared. A survey of 1,200 volumes beside 24 pads fared the same.

**Cause.** A plan was judged from each pad in turn, with one meter, and work that ran out counted as guilt. The pads' owner chose the work, and the rival paid.

**Fix.** From pool version 7 the pads are first judged as one, which is as large as their site. A volume hides no less from there, so a plan that passes has passed for all. Otherwise the site is judged in quarters. We rejected judging one pad in each 200 m, since a tight ring round any other would pass.

**Cost.** A plan that does hem in a pad can take twice the work. Work can still run out, and still refuses the plan. A taller and wider survey of 1,200 volumes fails the bound of each quarter too: see `TestKnownIssueManyPadsRefuseASurveyThatKeepsClearOfThem`.

**Test.** `TestTheNumberOfPadsOnASiteRefusesNoNeighbour` and `TestAVolumeBlocksNoLessOfASiteThanOfItsPads`.
