# A drawn descent was believed

**Found by** independent testing of 34ed3f93. A line from a hill at 500 m drew its descent to that level, over a valley at 400 m. A rival was cleared into the last 100 m, even when the ground was given as 400 to 500 m.

**Cause.** `mayHang` took an end straight beneath its neighbour for a pad. By reading, a dip in mid-line was believed too, as was a landing up to 30 m from a take-off, which may be on a roof, and an aeroplane's glide past its home. So was the first point of a line that said `takes_off: false`.

**Fix.** Each [holds down to the lowest ground](../ground-is-a-range.md). The take-off's elevation counts only within 2 m of a stated take-off.

**Cost.** Such routes need the ground, and hold their pads for longer.

**Tests.** `TestADrawnDescentGoesOnToTheLowestGround`, `TestADipInMidLineGoesOnToTheLowestGround` and `TestOnlyTheTakeOffItselfIsAtItsElevation`, in `route`.
