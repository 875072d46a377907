# A USS was never told of an undone intent

**Found by.** Independent testing of 89deb96.

**How it showed.** An Activated intent was cleared on the losing side of a fork. It then read 404, a rival was cleared into its sky, and its USS was sent nothing.

**Cause.** Only flights were watched. The gap that a fork leaves in notification indices needs a subscription, and the intent's had been undone too.

**Fix.** A node that undoes entries compares its provider's references in the replaced state with those that stand. For each that differs it logs, alerts, and posts what stands to the reference's base URL until it is answered. Answering the standard's writes only once certified would end the loss, but also the API while two providers are down.

Native restrictions and imports have [a flag](bug-undone-restriction-is-not-flagged.md), since their owners have no address to post to. The rule does not outlast a restart. That needs a record in the book before each `majority` answer, as flights have, which was not attempted.

**Subscriptions and deletions.** An attempt told of both, in 20 lines, and was not landed.

- The standard has no message about a subscription. So the attempt posted the deletion of an intent with the subscription's id, and a gap in its index. That arrived. But it tells a USS that follows the standard only to query again, and not that its subscription has gone.
- For a deletion it posted each of the provider's references that stands, and that the replaced state lacked. That state cannot tell one that it deleted from one that the winning side made. With 20 of those and no deletion, it posted 20 losses and counted each towards the alert.

Both need a record of each `majority` answer, and the first also a message that USSs agree on.

**Cost.** Nothing outside a fork. A USS may hear from several nodes, and of a change that it made itself on the winning side.

**Test.** `TestAManagerIsToldWhatAForkUndid`. What remains is `TestKnownIssueAnUndoneStandardSubscriptionIsNotPosted`.
