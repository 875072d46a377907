# The write path under heavy and contended load

## The problem

One contested cell should take 10,000 writes a second at a p99 of 25 ms, and twenty times the peak is 30,000. Corridors and deliveries missed their p99 by a few milliseconds. The overload test read a lower capacity than it had for d9a5d0e.

"The quiet machine" below ran nothing else, but its host was shared: a whole pool lost 7 to 33 s of processor time to other tenants in each run. Everything else ran at a load average of 15 to 60 on 32 cores, so only pairs that ran together mean much.

## Where a contested write goes

There is no one cause. Of the 15 nodes' processor time at 10,000 writes a second on top of the peak (8dd50aa):

| | Share |
|---|---|
| System calls | 13% |
| Checking signatures | 12% |
| The request at its own node | 12% |
| The ordered step: its hash; looking up the entry; the rest | 4; 2; 6% |
| Prepare, half of it the search | 10% |
| Allocating and collecting, spread among those | 11% |

Overload feeds itself in two ways. Cancellations land late, so the cell fills, and refusals go from a third of the writes to 70%. A refused plan is searched by every node and then swept for its earliest delay. And a node that is behind has prepared far ahead, so each command is compared with more recent plans.

## What was tried

| Design | Result |
|---|---|
| **A flight's volumes in the compact encoding, both ways** (a4f9d9f) | A corridor of 230 volumes, from the Go client through one node and back, took 2.1 ms against 3.4. A plain client gains nothing |
| **A sketch of one word for each recent plan** (2200bff) | With 2,400 commands prepared ahead, the median Apply was 14.5, 13.4 and 14.0 µs against 21.4, 22.3 and 19.1. With 600 it was within the noise |
| **The state's hash mixed beside the ordered step** (c6850cf) | See below |
| **No look in the archive for a flight that is live** (6583fd4) | Two reads of the book fewer for a change. By the profile, 1% |
| No height advice for plain volumes (df61b44) | It was [wrong](alternatives.md#clear-heights), and 0.6% |
| Waiting longer to seal while a node's batches are overdue (13287cf, since removed) | On a busy machine, signatures fell from a quarter of the overload test's time to a sixth. On the quiet one its batches are not overdue, and nothing changed |

The compact plan is the volumes and then the other members as JSON. A string in `volumes` would have made that member a union in every generated client. The Go client sends it only once a node has answered so, which keeps proxies that drop `Accept` on JSON.

Mixing the hash beside the step [had lost before](mirror-hints.md), on a saturated machine and by Apply's time alone. This time both builds ran at once, and the measure was the writes a second of `BenchmarkOrderedStep` at 300,000 volumes. It saves no processor time, and only shortens the one step that cannot be shared.

| Processors | In the step | Beside it |
|---|---|---|
| 3 | 45,068; 41,994; 48,351 | 48,818; 48,645; 54,647 |
| 8 | 57,450; 48,444; 54,509 | 77,125; 64,804; 64,846 |

## Whole pools

One run each on the quiet machine, with the Go client. No answer was wrong, and no request failed. Waits are the median and the p99, in ms.

| Scenario | Before (434f9a7) | After (7c2508f) |
|---|---|---|
| `contested`, 10,000 a second on top of the peak | 1,809; 4,709 | 106; 1,882, with 21 cores |
| The same with next to no peak | | 12; 186, with 17 cores |
| `contested --scale 0.55` | | 19; 137 |
| `hub`: the rush; ordinary flights | 108; 266. 5.5; 135 | 74; 189. 5.9; 63 |
| `deliveries --round-trip 30ms`: ordinary; corridor; delivery | | 52.2; 65. 53.5; 74. 55.3; 68 |
| Ordinary flights in `peak`, and in `corridor` with the same seed | | 5.7; 15.5. 5.5; 14.3 |
| 30,000 writes a second and no queries, on five nodes | | 530; 1,241, with 20 cores |

The later build has that longer wait to seal, and other changes of the same hour. **The contested target is missed by far.** Nodes and generator together need about 25 of the 32 cores, which on that machine is past the knee. The ordered step is not the limit.

A corridor's median is now 1.3 ms over an ordinary flight's, and a delivery's 3. Of a delivery's 2.1 ms at one node, 0.5 is flying its nine routes, and 0.6 a second search in the ordered step, since each order at a hub changes what the next may have. One pair of runs does not show that corridors leave the ordinary p99 alone: all later commands still wait for a corridor's Prepare, which is about 1 ms for 230 volumes.

## The overload test's capacity

It measures three nodes that share one core, so it follows the processor. The 6,586 of an earlier entry was from a faster one.

| On the quiet machine | Writes a second |
|---|---|
| d9a5d0e | 3,447; 3,040; 2,870; and, while profiled, 3,274; 2,469; 3,017 |
| 434f9a7 | 2,347; 2,081; 2,434 |
| With the changes above | 2,212; and, while profiled, 2,291; 2,200; 2,101 |

So a quarter is still lost. Checking signatures takes 0.8 to 0.9 s of the 5, against 0.3 to 0.4, and the protocol twice as long. A node with one processor lets one operator have only a few dozen commands in the log, and batches are sealed by the clock, so by our estimate each holds about three. With five nodes of seven processors at 20,000 writes a second, signatures were 2.4%.

## Not built

| Idea | Estimated gain |
|---|---|
| A second hint, so that a mirror neither decodes nor searches a plan that its seat refused | 4% in `contested`, and 8% once it is overloaded |
| Sealing when no request is waiting for a processor, and not by the clock | Most of the overload test's loss |
| Not checking the signature of a node's own batch | A fifth of those checks |
| Weighing and shaping a corridor on other goroutines, beside its search | A third of its Prepare |
