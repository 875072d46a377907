# Spreading one operator's burst

> Not in force. It was built, and lost: [the patch](spreading-a-burst.patch).

## The problem

[The window](sharing-the-log.md) should keep a weather hold from slowing others. We logged it ten times a second, in `bench storm --providers 3 --nodes 1 --scale 0.4 --queries 3000` on five cores. It hardly acted.

- A write's trip rose from 35 ms to over 100, while the step's backlog read 0 in most samples. A node whose processors are full has queues everywhere, and the step's is the last to show.
- After a cut the window grew by half in each trip, and was wide open again in half a second.
- The rate that the node "had carried" rose from 150 to nearly 400 a second before any write waited, so the burst itself became the floor.

## Small pools

These are that load with a fixed limit on each operator's places, one run each. The host's speed varied by about half between runs. Waits are in ms.

| Places | Others' p99 | The hold was through in |
|---|---|---|
| As built | 397 | 5,040 |
| 40 | 204 | 5,822 |
| 24 | 152 | 10,391 |

So a little less throughput seemed to buy half the wait. Next, each write moved the window by a quarter of a place: down if it had waited over a threshold to be applied, and otherwise up.

| Threshold | Others' p99 | The hold was through in |
|---|---|---|
| As built | 221, 141 | 2,182, 2,103 |
| 3 ms | 84, 110 | 3,316, 5,504 |
| 6 ms | 138 | 5,362 |

That would starve a lasting load, and any burst on a slow machine. So the patch limits only an operator that holds many places, only while others have requests in progress, and for at most 8 s. At scale 0.5 it gave 120 and 235, against 446 without. The hold took 2,111 and 11,188, against 4,646.

## Fifteen nodes

One run each on 32 cores, with [the inbox](the-cores-inbox.md) and [the buffers](stream-buffers.md). All are void, and no answer was wrong. † marks a run whose host withheld 13% or more.

| Threshold | `storm`: others' p99 | Through in | The hold's repeats | `contested`: others' p99 | Failed |
|---|---|---|---|---|---|
| None | 490, 1,064† | 5,643, 11,829† | 9,950, 43,941† | 658 | 0 |
| 12 ms | 394 | 5,785 | 20,245 | 463† | 816† |
| 6 ms | 861 | 12,138 | 64,680 | 589† | 1,782† |

The build before both changes failed 62 requests in a run like those marked.

## Why it lost

**The wrong guess was that fewer writes would free the machine.** At 6 ms the hold went at about 1,500 writes a second, a third of its rate with no limit. Yet in its first 4 s the nodes took as much processor time, and their threads waited as long for the kernel. Each write was refused and sent again four times. We suppose that smaller batches also cost more for each write, as they did [before](sharing-the-log.md#what-failed). That host may have been slow too, though it withheld only 2% in the seconds that we sampled.

And the two loads ask for opposite things of this machine. It carries the contested cell only while a write waits about 16 ms to be applied. Any threshold that would protect others in a hold is below that, and so refuses writes that the pool can carry.

A limit like this might pay if a held write cost nothing while it waited. That needs clients that wait in line, or are told when to come back, instead of repeating.
