# A power cut in the moment of a removal stops the pool

This is open.

**Found by.** The simulation of [departed seats](departed-seats.md).

**How it showed.** A seat applied its own removal, and the power failed everywhere before its rivals had stored that. They waited for its answer, and it refused to start.

**What was tried.** Each attempt let the removed node start again. The runs were simulated, with three to five providers.

| Attempt | Pools that stayed stopped |
|---|---|
| It starts with the charter that lacks it | 4 of 12 |
| It saves its own removal only once it is cut off. On real processes it then did start | 3 of 36 |
| Its mirrors do the same, and its rivals are slow to apply the removal | 13 of 36 |

In one of the three, the removed seat had the longest log, which the others could not get from it. In the other two, some rivals no longer heard it, since the removal voids its key. The last 13 were not traced. The change was withdrawn, since it delayed every removal's `charter.json` and still left the stop. A cure must have every node go on hearing a departed seat until its drop is stored, and much rests on that key's being void.

**Test.** `TestKnownIssueAPowerCutInTheMomentOfARemovalStopsThePool`.
