# A drone that is landing is offered another landing

**Open.**

**Found by** [restoring the fault run's plain volumes](../second-reading-after-34ed3f93.md).

**How it showed.** A drone holds a circle of 30 m as plain volumes. A restriction catches it, and it takes the landing that it is offered. A read then shows `leaving`, and also a new `way_out`. The fault run reported this in eight rounds of three runs. `Client.Exit` takes any offer that it reads, so a repeat would change the plan again, where it should answer with the first landing.

**Cause,** from reading alone. A node stops offering once `Entry.IsLeaving` knows the closure, and the index records that only for a change that was judged as a way out. This landing probably enlarges no overlap, so it is granted as a plain change, and nothing is recorded.

**Fix.** None has been tried. The node knows the way that was taken and whether a closure is newer than it, so it could withhold the offer by that. Then give the odd rounds of `exitRound` plain volumes, and demand a landing, as [this patch](../plain-volumes-in-the-fault-run.patch) does.

**Test.** `api.TestKnownIssueADroneThatIsLandingIsOfferedAnotherLanding`.
