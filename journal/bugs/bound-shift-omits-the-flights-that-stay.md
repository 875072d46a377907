# A shift that was bound to its dry run left out the flights that stayed

**Found by** a tester of the fix to [the console's weather hold](console-weather-hold.md), on real processes.

**How it showed.** A request named three flights: one free, one blocked by a rival, and one mistyped. The dry run listed one as done and two as kept. With its `preview`, the shift answered with one done and none kept, so its caller would think that nothing had stayed.

**Cause.** A preview lists only the flights that may be touched, and the shift chose only those. For the same reason it left out flights that had been filed since, and the `unnamed`.

**Fix.** The shift chooses as any other does, and the preview then says which of those it may touch. The rest are kept, with their own reason if that needs no command, and otherwise as `not_previewed`. Carrying the kept flights in the preview would have missed the new ones, and a mistyped name has no id.

**Cost.** A bound shift looks its flights up twice. It gets 400 if over 5,000 now match.

**Tests.** `TestAShiftListsTheFlightsThatItsPreviewKept` and `TestAShiftDoesNoMoreThanItsPreviewShowed` in `internal/provider/shifts`. The second, and the console's `aStalePreviewDoesNoMore`, had demanded that a flight which was filed since be left out. Both now demand that it is listed.
