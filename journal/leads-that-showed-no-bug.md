# Leads that led to no change

Independent testing of 89deb96 and of its fixes left these.

| Lead | Finding |
|---|---|
| A key in a webhook's URL is given back whole | Only its own operator's credentials read it, and a receiver trusts a message by its signature. The manual now says so |
| A `.plan` that was made offline can name the wrong autopilot | Nothing in the file shows that. A route's `autopilot` overrides it, and QGroundControl's source has a warning for the upload of such a plan |
| An activated drone has missed its take-off, its pad closes, and a repeat of its activation gets 200 | It does, and must: the interface answers the repeat of a flight's latest successful request with 200, and changes nothing. A refusal was written and dropped for that reason. Any change of the plan is judged at the pad, as is its dry run. See `index.TestAClosedPadRefusesAChangeWhileTheDroneSaysGroundThere` |
| A step that gives back may lack its plan after `unrecorded` | A timeline promises each step with its time, or `unrecorded` where steps are missing. This step has its event and time, and the gap that hides its plan is shown. The plan is left out, and never guessed. See `timeline.TestAStepThatGivesBackLacksItsPlanOnlyAfterUnrecorded` |
| A sound node that was away for over 1,024 elections causes the alarm `history` | The alarm says only that its peers cannot tell, which is true. No answer changes, and the node catches up: see `simulation.TestPeersThatCannotTellWhetherANodeHasAnotherHistorySaySo`. The manual had said that such a node is ignored, and was corrected |
