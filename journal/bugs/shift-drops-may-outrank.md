# A shift outranked flights that `may_outrank` had not named

**Found by.** Independent testing of 34ed3f93.

**How it showed.** An order was cleared over the one reservation that it named. A shift moved it onto another provider's flight, which was flagged and could not take off.

**Cause.** The list lived only in the request, and a shift gave each flight the tokens of all that it would overlap.

**Fix.** From pool version 7 a flight's entry has one bit, `OutranksFreely`, for a priority with no list. A shift moves any other flight with a priority only over what it outranks already. It learns tokens from verdicts as the filing did, so the index's own rule on keys enforces that. A flight from before the gate lacks the bit, and so counts as having had a list.

| Option | Why not |
|---|---|
| Let no shift outrank anything new | With `cancel_blocked` it would cancel an emergency for an ordinary flight |
| Keep the list in the book | A restore loses it, and the shift would then outrank freely |
| Keep the list in the index | It has no bound, and only its own provider reads it |

**Cost.** A byte in each commit and flight. Such a flight takes one more round if it overlaps anything. It is kept for a reservation that it named and has not yet outranked.

**Test.** `shifts.TestAShiftOutranksNothingThatMayOutrankDidNotName`.
