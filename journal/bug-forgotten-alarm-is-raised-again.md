# Two repeats apply twice (open)

**Found by** a comparison of the promises with the API's page. "A repeat changes nothing" and "a named call never applies twice" each had an exception there, and neither had a test or a row in the README.

**How it showed.** A flight was declared contingent, and a colleague declared it activated. Two minutes later the first call was repeated under its name, and the flight was contingent again. And a change with `If-Match: *` and no key, when repeated, replaced a colleague's.

**Cause.** A node that has [forgotten a call](named-calls.md) lets an alarm go ahead. A request with no key has no name to remember.

**Attempt.** One line makes a forgotten alarm get 504 like any other call. That ended the bug, and `TestAForgottenDeclarationWithdrawsNoLaterOnesVolumes` then got 504 for its alarm. A node that has just started from a snapshot would refuse an alarm whose first try never arrived, and leave a stray drone with no hazard. That is worse than a needless hazard, which one more declaration withdraws, so it was thrown away. Keeping alarms' names in the index's state would narrow the case, but changes a stored format, and was not built.

**No fix exists for a repeat with no key.** Its bytes are those of a new call by someone who wants the earlier plan back, and that call must land.

**Tests.** `provider.TestKnownIssueAForgottenAlarmIsRaisedAgain`, `api.TestKnownIssueARepeatWithNoKeyAppliesAgain`.
