# An activation excuses a group's pad, a suspension and unknown ground

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Any activated flight could book another group's pad for tomorrow. A suspended operator whose drone was parked could book new sky. A flight that was activated for tomorrow skipped the 400 for unknown ground.

**Cause.** The provider took any activated flight that had begun, or any at all, for a drone in the air, and then excused its whole plan.

**Fix.** Each asks the index for the drone's footing. Groups and suspensions excuse only what its leeway does. See [the design](../up-or-down.md).

**Cost.** A drone outside a pad's group lands there only from over it, or with a priority.

**Test.** `TestAnActivatedFlightGainsNoGroupsPad`, `TestAPadsGroupKeepsOutTheProvidersOtherOperators`, `TestASuspendedOperatorReplansOnlyTheFlightThatItsDroneIsOn` and `TestAFlightThatIsActivatedForTomorrowIsOnTheGround`.
