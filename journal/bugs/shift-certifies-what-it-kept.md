# A shift that moved nothing said `certified` on a bare majority

**Found by.** Independent testing of 34ed3f93.

**How it showed.** With two providers down, a shift that kept every flight said `certified`. In a fork, an earlier try had moved the flight on the branch that won. It then stood at its new time with no flag, and the repeat still said kept.

**Cause.** The assurance was that of the flights that were done, and so was vacuous if there were none.

**Fix.** An answer with a kept flight, or with none done, is certified only if the log is so far. Otherwise the book records each kept flight as it does a refused change, so a fork flags it. A repeat of such an answer lists a flight that has moved after all as `undone`.

**Cost.** A write of the book for each kept flight, only on a bare majority.

**Test.** `shifts.TestAShiftThatMovesNothingIsCertifiedOnlyIfThePoolIs`.
