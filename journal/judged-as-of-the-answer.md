# Judging a clearance as of its answer

**Problem.** The index published an overdue drone's hazard 1 s before its plan ended, by the pool's present. A node held back a clearance if its stopwatch showed that present to be stale. Two cases got past both, and each has a test in `provider/aloft_test.go` that got 201 before the change:

- Readings take 2 s to be ordered. The present then trails steadily, the node's stopwatch takes that for normal, and a rival is cleared at the drone just after its plan ends.
- A clearance is proposed while all is well, and is ordered 4 s later, before any new reading.

**No rule does without a clock.** Take a drone on a pad whose plan ends at E, and a commit for that pad from E on. Well before E it is an ordinary booking, and must be granted. After E it must be refused. If the log has stalled in between, the index is in the same state for both. So the difference has to come with the command, or be waited for.

| Option | Why not, or why |
|---|---|
| A drone in the air always holds its place past its plan's end | Needs no clock, but refuses back-to-back slots. A drone just off its pad would close a circle of 500 m for ten minutes after its return. Not built |
| Grant such a commit only after a later reading | Adds up to 250 ms to most clearances at a hub. Not built |
| A lead of 10 s for every drone | Still a timer on the log. It would also flag the next slot of each drone that lands within its time margin. Not built |
| **The command says how late it can be answered** | Chosen |

Every request is answered within 5 s, so the node writes that time into the command. The index first rings the alarms of those drones that end by then and are near the plan. How long the log takes no longer matters: a later verdict reaches nobody as "cleared" without its flags. The wait and the barrier in the proposer are gone. With no alarm due, it costs one comparison.

**What it still rests on.** The node's idea of the time. That is its stopwatch's count from the pool's present, plus up to 4 s if its own clock is ahead of that. So a gap needs a slow clock at the proposer and a present that trails by most of 5 s, both at once, or one that steadily trails by about 9 s. A clock that is far ahead gains nothing: beyond 10 s past the present, the command is deferred and rings no alarm.

**The price.** A drone that is still in the air 5 s before its plan ends closes its place to new bookings from then on, where it was 1 s. A clearance that its client was told nothing of (504) can still land over a drone, and is then like any earlier booking: flagged, and refused activation.
