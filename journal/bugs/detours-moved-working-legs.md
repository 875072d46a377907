# Detours moved legs that film, spray or survey

**Found by** independent testing of 34ed3f93. Detours replaced a leg with video, one with an auxiliary sprayer, and a survey's transect between two gates.

**Cause.** The list was of commands that start work, so any that it lacked was free to move. An output counted as on only if it was set again later. A gate was not taken for a condition.

**Fix.** `route/working.go` lists the commands that are over at once, and any other is at work until it is known to stop. A gate is a condition.

**Cost.** A mission that sets a servo in flight has no detour after that, unless the servo returns to the value that it had on the pad.

**Test.** `route.TestNoDetourReplacesALegOnWhichALoadMayWork`.
