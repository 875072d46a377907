# Some work and room is not shared out (open)

**Found by** a reading of 89deb96 and its journal. None of the fixes has been built.

| How it shows | Cause | What would fix it | Test, after `TestKnownIssue` |
|---|---|---|---|
| Beside a command of 8 MiB, a rival's write took 132 ms and not 3, on simulated links of 1 Gbit/s | The log has one order, and the command is sent whole | Sending a large command in parts, or a smaller limit, which would refuse plans that are valid today | `EveryoneWaitsBehindTheLargestCommand` |
| On a real node, a subject with a `stored_mib` of 1 filed constraints of 48,000 volumes | A subject's tally leaves constraints out | A room of their own. Counting them with intents would let ordinary flights keep an authority from closing sky | `ConstraintsCountAgainstNoSubjectsLimit` |
| At a node that has just restarted, a standard write waits 490 ms for a writer that has gone | The node builds its line from refusals in the log, and times turns from when it applies them | Ignoring races until the node has caught up | `ARestartedNodeGivesATurnToAWriterThatHasGone` |

A request also [is parsed before its operator is known](bug-refusals-fill-a-core.md). And [many small subscriptions over one hub](tolls.md) make each change there costly, which shows only as processor time, and has no test.
