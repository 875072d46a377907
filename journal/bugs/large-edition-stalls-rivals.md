# A large edition of geozones stalls rivals

**Found by.** Independent testing of 89deb96.

**How it showed.** An edition renamed 50,000 zones, and a rival's clearance waited 2 s. So did one beside 150 zones of 15,000 vertices, which earned no rest.

**Cause.** A switch writes every zone in one ordered step. Its profile is flat: the table, the shapes, the expiries and allocation each take a tenth or so. Three switches of 150 zones each, in one process on a busy machine:

| Each zone | The switch | Until the spatial index has settled |
|---|---|---|
| A circle | 2 to 4 ms | 2 to 4 ms |
| 15,000 vertices | 1 to 6 ms | 26 to 27 ms |
| 2,000 parts | 79 to 113 ms | 225 to 266 ms |

So vertices do not slow a switch, and the second stall was not its switch. Staging those zones took 1 to 2 s in all, in commands that pay their own toll. Parts do slow it.

**Fix.** From pool version 5 a switch states its zones' parts, the index checks that, and twelve count as one zone toward the rest.

**An attempt that was dropped.** We switched in steps of 2,000 changes, with new zones first and lifts last. One run each, on five providers, at a load of about 100 on 32 cores:

| | A rival's slowest clearance before the import | During it |
|---|---|---|
| One switch | 0.06 s | 2.58 s |
| In steps | 0.52 s | 0.64 s |

But an import is then no longer all or nothing. With the steps made small enough for the tests, `TestAnImportThatMeetsAQuotaChangesNothingAndLeavesNoSheaf` and `TestTheRepeatOfAnImportGetsItsFirstAnswer` failed. That trades a wait for wrong answers. What is left to try is to write staged zones into the table unseen, and let the switch flip one number that every read heeds.

That was not built. Each zone is also a change with a cursor, a hash and an event, which must all come at the flip, so the step would shrink and still grow with the edition. Making only the commands in the edition's sky wait gains nothing for a nation's file, which covers every provider.

**A 504 for a sound import.** The script that shows the stall once got 504 for an import. With the whole pool on one core it did so in three runs of three, after about 20 s. An import waited 4 s for its switch, and the log gives up on any command after 5 s, however long it takes to apply. A longer deadline alone therefore changed nothing. An import now goes on looking for its verdict for as long as the rest that the switch earns, which is 10 s for 50,000 zones. On one core of a busy machine, one run of four then found its verdict late. The other three took about two minutes each and still got 504.

A trace of the node's status, once a second, showed why. The switch was committed at once, and the node's `applied` then stood still: for 8 s at the first edition, and for 28 s at the second, with its 100,000 changes. Five nodes were applying it on one core. The import gave up after 24 s, which is 4 s and a rest. The rest of the two minutes was staging. So the 504 was true, but the node knew that it had a backlog, and only guessed how long that would take.

The rest now counts from when the node has applied all that was committed as the log gave up, for at most ten rests in all. A node with no backlog, as when it is cut off, answers as soon as before. On one core, three runs of three then got 200 for both editions, although the second switch took 24 to 28 s. The price is that a starved node holds a large import, and those behind it, for longer before a 504. The stall itself is unchanged.

That script's second edition now gets 428, since it lifts zones and [names no edition](../naming-an-edition.md). A copy that sends `If-Match` shows the stall: 1.76 s, against 0.03 s before the import.

**Test.** `restrictions.TestALargeEditionHasTimeForItsSwitch`, `restrictions.TestAnImportWaitsForANodeThatIsStillApplyingItsSwitch`, `restrictions.TestAnImportGivesUpOnASwitchThatIsNeverApplied` and `index.TestAnEditionOfFewZonesWithManyPartsEarnsARest`. `index.TestNoCommandWritesMuchOfALargeEdition` shows the later fix, which is [instalments](../instalments.md).
