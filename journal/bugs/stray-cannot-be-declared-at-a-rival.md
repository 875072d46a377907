# A USS could not declare its stray while its provider was down

**How it showed.** On real processes, a provider's nodes were killed while its USS ran on. The USS wrote Nonconforming at a rival's node, as the US pool expects, and got 503 for 30 s. A rival was then cleared onto the stray.

**Cause.** Only the manager's own provider may sign a change of an intent. A rival's node can check the token, but the log cannot.

**Fix, from pool version 6.** If the relay gets no answer, the rival's node logs the new volumes as a hazard of its own provider's. The same run now has the rival refused with 409.

Options, all weighed by reading:

| Option | Why not, or why |
|---|---|
| Let the rival write the intent | Any provider could then alter a rival's commit |
| Add the volumes to the index's own hazard for the intent | It is the least code. But a provider that lies would close sky in its victim's name, and stretch that intent's life. The hazard would also go when the intent expired |
| Have the rival file a new off-nominal intent, which needs no gate | Its details would be nowhere, and nobody would notify subscribers |
| A hazard with no flight, as a cancelled intent leaves | Chosen. It is the rival's own, nodes notify of it, and every node serves its details |

**The answer is 504.** With 200 the USS would stop, although a read shows its old version. 503 says that nothing was proposed. After a 504 it repeats, so the real write lands as soon as its provider is back, and the write after that withdraws the hazard ([why not the first](../second-reading-after-6fd9596b.md)). The field `hazard_id` says that the sky is held.

**Writes add up.** They all name one OVN, so a late one must not replace a newer. The oldest volumes give way only at 256 volumes, 4,096 vertices or 100 km².

**Limits.** The rival cannot know a subject's limits or suspension. Activated intents were counted by their own provider, so each gets a hazard. All of a subject's other intents share one, among 64 for each pair of providers.

**A trap.** A new field of `Command` would have split the pool before the gate: the earlier program skips any bytes under an unknown number, while this one would call a malformed field damage, and not pass the fence. So `StandIn` is a message of its own, read from the unknown fields of a command in version 6's format.

**What remained.** Independent testing then found four faults, such as [a wait for a hung provider](stand-in-waits-for-a-hung-provider.md).

**Tests.** `stand_in_test.go` in `internal/serve/f3548`, and `strayIntent` in the fault runs.
