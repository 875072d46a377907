# A mirror stood still while its seat kept feeding it

- **Found by:** a review of [feeding mirrors before the commit](../cost-of-a-write.md).
- **How it showed:** In simulation, a mirror was still at entry 41 a second after its seat had committed 1,427. It applied nothing wrong.
- **Cause:** A new leader replaced entries that the mirror had been offered, and the one message that began their replacement was lost. The next message fitted by its numbers, so the mirror chained it to the old offers, and no vouch could match again. A source that keeps delivering is never given up, so a busy seat kept the mirror there. By the code, that lasts until the log goes quiet or 96 MiB are offered. Large entries were already fed early, so the fault is older, but was harder to meet.
- **Fix:** A follower asks again if it has another entry in the place of one that its source has committed.
- **Not built:** A chain in every feed would find it one message sooner, and add bytes to all of them.
- **Test:** `TestAMirrorThatMissedTheReplacementOfItsOffersAsksAgain`.

The schedules of faults hardly reached this path. `TestSchedulesOfABusyLog` strikes in bursts of writes, and often cuts off the leader's provider. Counted with a print in the core:

| Schedules | Seeds | Times that a feed was extended by an entry | Feeds wound back |
|---|---|---|---|
| `TestSchedules` | 36 | 55 | 0 |
| With bursts | 9 | 7,676 | 0 |
| With bursts and cuts | 18 | 58,092 | 15 |

Those 18 passed without the fix, since a burst soon ends.

**This was [reverted](../three-reverted-changes.md).**
