# A drone that is landing is offered another landing

**Found by** [restoring the fault run's plain volumes](../second-reading-after-34ed3f93.md).

**How it showed.** A drone holds a circle of 30 m as plain volumes. A restriction catches it, and it takes the landing that it is offered. A read then shows `leaving`, and also a new `way_out`. The fault run reported this in eight rounds of three runs. `Client.Exit` takes any offer that it reads, so a repeat would change the plan again, where it should answer with the first landing.

**Cause.** A node stops offering once `Entry.IsLeaving` knows the closure, and the index records that only for a change that was judged as a way out. This landing enlarges no overlap, so it is granted as a plain change, and nothing is recorded.

**Fix.** A node also withholds the offer while the flight shows a way as `leaving`, if the closure is older than that way, and the way ends on the ground or outside the closure. That needs the way's directions, and so pool version 7.

Recording an exit in the index for every change of a caught drone lost. A drone that only postponed its next leg would then never be offered a way out.

**Test.** `api.TestADroneThatIsLandingIsOfferedNoOtherLandingUntilANewClosureComes`. From pool version 7, the odd rounds of the fault run's `exitRound` file plain volumes and demand a landing.
