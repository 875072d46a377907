# The console: a form that jumps

Found by independent testing of 89deb96 in a browser.

**How it showed.** With a mission open, the form moved at each key, so values went into the wrong box.

**Cause.** Each edit showed three boxes that the file's sketch then hid again. The verdict also shrank to one line, which moved a form that was scrolled to its end.

**Fix.** Only the sketch shows or hides those boxes for a file, and “Checking…” keeps the last verdict's height. That was not enough: the short refusal of a half-typed value still moved its box by 213 px. So a verdict does not shrink while a box has the focus.

**Cost.** None.

**Test.** `TestConsoleCallsNoLessThanAFlightClear/theFormStaysStill`, also in Firefox.

**Still open.** With that fix the same box moves by 62 px. A half-typed ground is far from the mission's home, so the box for the take-off's elevation is brought out, and the others shift. `TestKnownIssueABoxThatIsAskedForMovesTheOneBeingTypedIn` shows it.
