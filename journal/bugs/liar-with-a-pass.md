# A liar with a pass can move or land a drone

**Found by.** An independent reading of the manual, whose promise had been weakened to match. The promise is back, and pool version 6 mends most of the bug.

**How it showed.** A stray had reported at a rival with its pass. That rival logged a false `ground`, which freed the place and withdrew the hazard.

**Cause.** A pass is a bearer token.

**No fix exists while drones show it.** Take two runs in which the flight's provider is down. In one the drone lands and says so at the rival, and in the other the rival makes that up. The request holds no secret that the rival had not seen, so the commands are the same bytes. Ignoring both would keep every such drone's places for ten minutes, and stop it at its ninth. The same pair holds for a true stray and a false one over 5 km out, whether reported or declared.

**Our wrong guess** was that signatures would not help, because a liar would send the old kind of report. It cannot, if it has never seen the pass.

## The fix

The client signs each report with the key that the pass already seeded, and the index checks that. These were weighed by reading, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What stops an unsigned report? | A flag at activation. A rival that has the pass has the key too, and one that has not can prove nothing, so the flag adds nothing | The pass is never shown. An end sends only the public key, since one that is refused leaves the drone flying |
| How does a client know that it may sign? | Trying, and falling back. A liar would refuse, and be shown the pass | The home provider marks the pass once the gate is passed. Its hash and key stay the same |
| Which position is signed? | The exact one, or always 10 m. Rivals are promised 100 m inside the plan | Both roundings, of which one is logged. The fine one is needed off nominal and for a rough fix |
| Is a signature enough? | Time, status and position alone. The node also says whether the drone is in its plan, in which volume, until when, and which place stands for it. A liar could call a true stray "in its plan", and so withdraw the hazard | `checkJudgement` holds each of these to the signed position |
| What if an honest node's judgement fails that check? | Refusing the report | The node runs the same check first, and falls back on a stray's place |

A node checks two signatures for each such report, and the index one, as it did for a proof.

## Heights above a surface

At first only a height above the ellipsoid was signed. The MAVLink bridge sends heights above sea level, so a liar could log any bridged drone that had climbed out of its plan as inside it. The sender now adds up what it knows, and signs that sum as a height above the ellipsoid or the built-in sea level. The index holds the node's conversion to within 11 m of it, with sea level taken from the four nodes of the grid round the position, in integers.

| Option | Outcome |
|---|---|
| Convert in the clients | Not built. Each of three packages would carry the 440 KB grid |
| Have the node work the signed sum out from the request | Not built. Three languages must then round one sum alike. The token carries the text instead |

## The 160 m

**No rule on the log can end it.** Take two runs in which the flight's provider is down. In one the drone is 5 m inside its plan, and an honest rival logs that. In the other it is 15 m outside, in the same cell of 100 m, and a liar logs it as inside. The drone signs the same coarse text in both, so the commands are the same bytes, which `TestKnownIssueALiarMisjudgesASignedReport` now demands. The same holds for a drone 400 m above its plan whose height needs tiles. The index must give both runs one verdict. So a fix must put more into the log of the honest run, hold more sky in it, or refuse its report. These are the ways that were weighed, and none was built.

| Option | Cost |
|---|---|
| Demand the 10 m signature from a rival, where the cell is not wholly in the plan | A route's corridor is narrower than a cell, so every rival would see every such drone to 10 m |
| Block the whole cell, as for a rough fix | While a provider is down, each of its drones would block 80 m round it, and refuse the neighbours of its pads |
| Have the sender sign its own judgement | A sender may have only the pass, and no plan. The plan also changes as it is given back |
| Sign grids of 100, 50, 20 and 10 m, and log the coarsest cell that lies in the plan | It is the first option again, since only the finest fits a corridor. The sender cannot fit a cell to a plan that it lacks |
| Refuse a signed height that needs tiles, or take it as unknown | A refusal leaves an honest drone with no place. An unknown height is judged by the outline alone, which is the liar's verdict |

**A second provider does end it.** One honest report from outside the plan draws the hazard, and from then on every report needs the fine signature, so the liar cannot lift it (`TestASecondProviderUndoesALiarsJudgement`). That is also the only cure for a liar that keeps reports back. The clients cannot do it unasked, since they know only the addresses that they are given. The manual says to send some reports to a second provider.

## What is left

- A liar can keep a report back. No rule can stop that. The drone's last place stays, and silence raises its alarm.
- While a flight is nominal, a liar can call a drone "in its plan" if its 100 m cell touches the plan. A cell reaches 80 m from its middle, so the drone may be 160 m out. Always logging 10 m would cut that to 18 m, and break the promise of privacy.
- A height that the node converts by its tiles is not signed, since neither the sender nor the index has those.
- A pass that has been shown once, by hand or before the gate, is as good to that rival as to the drone.

**Tests.** `index.TestALiarCannotMoveOrLandADroneThatSigns`, `index.TestALiarCannotMisjudgeASignedReportFromInsideThePlan`, `index.TestALiarCannotConvertAHeightAsItLikes`, `index.TestASignedReportIsJudgedAsAnyOther`, `api.TestARivalCannotReportWithWhatTheClientHasShownIt` and `index.TestKnownIssueALiarMisjudgesASignedReport`. The fault runs' drones use the Go client, so they sign at each rival.
