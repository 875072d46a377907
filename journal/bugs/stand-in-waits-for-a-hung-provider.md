# A stray's hazard waited for its hung provider

**Found by.** Independent testing of 34ed3f93. The journal had admitted it.

**How it showed.** A USS wrote its stray at a rival while its own provider's nodes hung. A flight that was filed 2 s later was cleared into the stray's volumes.

**Cause.** The rival logged the stand-in only once the relay had failed, which takes up to 4 s if nothing refuses.

**Fix, from pool version 7.** The stand-in is logged beside the relay, once that has taken 300 ms and six of the charter's round trips.

**A wrong guess.** We first thought that this needed no gate. But before version 7 a stand-in [refuses its own intent's return](stand-in-refuses-its-own-intents-return.md), and independent testing showed that a pause of one second then did what had needed a dead provider. `f3548.TestASlowRelayLeavesNoStandInBeforeVersion7` shows that.

**Not chosen.** Logging it at once would give every stray that is relayed through a sound pool a second hazard, and would double its notifications.

**Cost.** A provider that is only slow gets a needless hazard beside its stray's own, until the USS's second write after it.

**A stand-in that lands late.** At first it could land after the relayed write had been answered and the intent deleted, and we excused that in the fault runs. A second reading called that a looser test, rightly. The early stand-in now names the write's OVN, and holds nothing once the intent has another, so the fault runs are as they were: `f3548.TestAStandInThatLandsAfterItsRelayedWriteHoldsNothing`.

**Test.** `f3548.TestAStrayIsHeldWithinASecondWhileItsProviderHangs`.
