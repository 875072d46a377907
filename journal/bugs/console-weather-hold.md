# The console's weather hold did more than it showed

**Found by.** Independent testing of 34ed3f93.

**How it showed.**

- A node died half way through a shift of 80 flights. After a reload the page had forgotten the shift, and a second moved 32 flights twice.
- With "Cancel it", the button said "Shift 7 flights", and cancelled one for good. With "Up to an hour later", 22 of 36 "can move", and all 36 did.
- Two dispatchers each checked a hold of 7 minutes and pressed, and every flight moved by 14. A flight that was filed after the check moved too.

**Cause.** The dry run left out what becomes of a blocked flight, and nothing tied the press to it. A shift's name was only in memory. Four parts of the page each kept their own unanswered write, and only the filing stored it.

**Fix.** A dry run now lists the flights that would be cancelled, and marks those that would look for a later slot. It gives a `preview`, which holds the token of each flight that it would touch and whether it was blocked. A shift that brings it chooses only those versions, and lets only the blocked ones yield. So the index's own check of tokens stops a second move.

The page lists each flight under what will become of it. `unanswered.ts` stores every write and its call's name before it is sent, and lists those with no answer above every tab.

| Option | Why not |
|---|---|
| Check again at the press | Two presses at once both pass |
| Send the ids of the flights | A provider's shift covers operators whose ids are alike, and an id does not say that a colleague has moved the flight |
| Refuse the whole shift if anything has changed | At a busy hub some flight is activated between every check and its press |
| Keep the preview in the book | A dry run would write, and need a limit |
| Foresee each later slot | It depends on where the earlier ones went, which only the log decides. The preview gives the bound |

**Cost.** A preview is 44 bytes a flight, each way. A node of v0.6.0 refuses it, so during an upgrade a press through a load balancer can be refused, and moves nothing. An unanswered write is kept for its tab, and closing the tab forgets it. A flight that is shown as blocked still moves if its way has cleared by the press.

**Tests.** `shifts.TestADryRunSaysWhichFlightsWouldBeCancelled`, `TestAShiftDoesNoMoreThanItsPreviewShowed`, `TestAPreviewServesOnlyItsOwnRequestAndOperator`, and `e2e.TestConsoleShiftsFlights` and `TestConsoleOutlastsAReload`.
