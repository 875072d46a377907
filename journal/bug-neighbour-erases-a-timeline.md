# One operator's traffic erased another's timeline

**Found by** independent testing of 89deb96.

**How it showed.** With no fault, 350 long flights gave back in bulk. Another operator's small flights lost steps for good.

**Cause.** All steps waited for the book in one queue of 32 MiB, past which the oldest went, at every node alike.

**Fix.** The operator that holds most loses its own oldest, so one under an equal share loses nothing. Only the book says whose a flight is, so a goroutine makes the room, and the queue may reach 128 MiB meanwhile. Dropping the largest steps would have needed no names, but would take a neighbour's one long plan too. From pool version 5, [giving back takes little room](bug-giving-back-fills-the-disk.md).

**Cost.** Up to 96 MiB more for a moment, in such a burst.

**Test.** `TestWhoeverFillsTheRoomForStepsIsTheOneToLoseThem`.
