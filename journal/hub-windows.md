# Sharing a hub: keys, queues or windows

## Problem

Five rivals want the same pads at the same times. Whoever plans from a copy of the index plans from a state that is a round trip old, so rivals pick the same free slot and all but one lose.

## Options

All four ran against the real index on the same requests (`AIRPACT_LONG=1 go test ./internal/index -run HubExperiment -v` at a65a7f8; removed in d75e1a2).

- **Cell keys**, the standard's way: pick the earliest clear slot, and send the token of everything in the cell during the flight. Retry with jittered exponential backoff, up to 5 s. Tokens came from the local copy, which flatters it: under the standard they are fetched from their owners.
- **Exact keys**: pick the earliest clear slot, and retry at once if it was taken.
- **A queue per cell**: join a queue through the log, and plan and commit when at its head.
- **Windows**: send the wish and a window, and let the index pick the delay.

Time is simulated, so the waits hold network time and no CPU time. The round trip is 30 ms and provider `a` leads: one round takes 30 ms from `a` and 45 ms from the others. The hub has four pads, each taken for 20 s. 2,000 flights ask for times at 600 an hour, which is 83% of the pads' capacity. The burst is 600 requests for one pad and one instant, all within about 30 ms.

## Numbers

Mean retries, and the 99th-percentile wait. Ranges are over three random seeds.

| Requests | Cell keys | Exact keys | Queue per cell | Windows |
|---|---|---|---|---|
| 10 a second | 0.01–0.02; 99–113 ms | 0.01; 45 ms | 0; 196–243 ms | 0; 45 ms |
| 500 a second | 0.75–0.83; 1.8–3.0 s | 0.31–1.01; 0.45–1.7 s | 0; 80 s | 0; 45 ms |
| 5,000 a second | 3.2–3.3; 5.4–6.9 s | 1.4–2.2; 0.9–2.4 s | 0; 84 s | 0; 45 ms |
| Burst | 11; 34–35 s | 268–271; 25–26 s | 0; 25 s | 0; 45 ms |
| Commands in the burst | 7,197–7,253 | 161,525–163,165 | 1,200 | 600 |

By provider, for the first seed (15460821693673098587). The range is over `b` to `e`.

| Requests | Way | Retries, `a` | Retries, others | p99 wait, `a` | p99 wait, others | Mean delay, `a` | Mean delay, others |
|---|---|---|---|---|---|---|---|
| 5,000 a second | Cell keys | 1.69 | 3.47–3.74 | 2.2 s | 4.8–7.2 s | 50 s | 259–328 s |
| | Exact keys | 0.39 | 1.35–1.78 | 122 ms | 0.6–1.1 s | 67 s | 230–384 s |
| | Queue | 0 | 0 | 81 s | 83–84 s | 149 s | 188–272 s |
| | Windows | 0 | 0 | 30 ms | 45 ms | 148 s | 188–271 s |
| Burst | Cell keys | 6.4 | 12.0–12.2 | 16 s | 32–34 s | 2,037 s | 6,864–6,968 s |
| | Exact keys | 54 | 310–326 | 3.2 s | 24–26 s | 1,085 s | 7,080–7,413 s |
| | Queue | 0 | 0 | 14 s | 25 s | 2,308 s | 6,770–7,119 s |
| | Windows | 0 | 0 | 30 ms | 45 ms | 2,308 s | 6,770–7,119 s |

## Choice

Windows: one round at every load. With retries, the leader's provider wins every race and takes the best slots. A queue has the same order as windows, but clears only about 24 flights a second, one for each round, whether or not they compete.

Two things count against windows:

- At ten requests a second, exact keys do as well. Windows matter only under contention.
- Log order is not the order of sending. The leader's provider is 15 ms nearer the log, so in the burst it still got the earlier slots (a mean delay of 2,308 s against about 7,000 s). Evening that out would mean holding its commands back, and was not tried.

## What a window costs

The sweep takes stretches of the window that grow fourfold, and lets each volume cut its blocked delays out of what the others left. At a busy pad the pad's own volume cuts everything, so the rest are never searched. Whatever blocks a volume does so for at least that volume's duration, which bounds the number of gaps, and so the searches, from the command alone.

The entries that did the cutting are kept as witnesses. In log order, the sweep resumes only from the first delay whose witness has left, or from the delay found if a newer plan took it.

In a true burst nothing can be done ahead, since each request depends on the last. The table above leaves that CPU time out.

## A rush

**How it showed.** In `airpact bench hub`, 600 requests for one pad lifted ordinary p99 from 9 to about 300 ms. Each request searched for, sorted and tested every earlier one. The guess was that the ordered step did it. The profile put more in Prepare (1.8 s of the nodes' CPU, against 0.5), whose result was then thrown away. Screening, keys and refusal bodies did not show.

`BenchmarkIndex/rush` in `internal/sim/traffic` replays the scenario's own requests, 100 prepared at a time. Times are µs a request at one node.

| Design | Prepare | Apply |
|---|---|---|
| Sweep from nothing (f6e3b10) | 84, 91, 84 | 40, 46, 39 |
| Timetables (4b25f75, 4b82a85) | 24, 27, 25 | 28, 29, 28 |
| And no Prepare at a rushed pad (b3a46da) | 3.4, 3.3, and 7 on a busy machine | 34, 33, and 61 |

**Timetables.** A sweep that meets eight obstacles to one volume notes those that hold a 4 cm spot in its middle. Any later volume that holds the spot overlaps them all, so it steps over them with one geometric test in all. A timetable is only a hint: each booking is checked to be alive and blocking, and the gaps are searched as before. So nothing has to be invalidated, and verdicts cannot change. Keying by identical outlines would have been simpler, but rivals draw the same pad differently.

Stepping is still a scan, at about 10 ns a booking. It is a tenth of the cost at 600 requests, and would pass the rest at several thousand.

**Doing nothing ahead** looked worth a third, and was worth more. Each request settles the spatial index under its write lock, and the useless searches held the read lock. That is the likely reason; it was not isolated. Whole pools, alternately, 8 s runs on 24 cores:

| | Ordinary p99, ms | The rush's own p99 |
|---|---|---|
| Neither (e0d7a23, one run, with the earlier HTTP server) | 304 | 440 |
| Timetables | 62, 58, 55 | 125, 144, 124 |
| Both | 18, 19, 13 | 81, 92, 77 |

On a slower machine, with the earlier HTTP server, timetables alone gave 211, 242 and 23 against 296, 276 and 297. The generator was late by over 70 ms in the two slow runs.

**What failed.** The first version searched each gap between bookings alone. Where a lane and not the pad is the limit, that left hundreds of gaps, and `BenchmarkBurst` went from 53 to 90 ms. Close gaps now share a search. That benchmark's lanes fan out from one point and share no spot, so it is still quadratic, and slower than it was: 80, 84 and 83 ms against 50, 50 and 52. Outlines are now [worked out for each test](spatial-index.md#smaller-plans), which is a quarter of its profile. Keeping the asking volume's outline through a sweep gave 83, 110 and 68, and was not kept.

**Not built.** About 8 of a request's 13 searches find nothing, and the search at the granted delay repeats them. Trying that delay first would save an estimated 4 µs of 33.

## A rush, once work is counted

[Counting work](bounded-search.md#what-it-cost) took the timetables away, because a sweep's cost had to be the same at every node. The profile was then flat: over half was listing the earlier slots, at about 100 ns each, and no one line of that was a tenth.

| Option | Outcome |
|---|---|
| Cache each stretch's gaps and exact cost at the node | On paper, a third less. The last stretch is three quarters of the work, and is where each grant lands |
| Price a sweep by what its cells hold, so that any short cut is allowed | Not built: a hub's other pads would be charged to each |
| **Put the memory in the state** (`solid.go`) | 136 and 154 µs a request before, and 51 after, side by side on a busy machine. 69 while the first try at the asked time was still made |

The state keeps eight ranges of starts at which a given first volume is blocked. More plans cannot make one false, so only a departure nearby drops it. Only the ordered step reads or writes them, and it searches again whenever it might do either. Earlier that day the same benchmark gave 97 µs against 43 for d9a5d0e, so this is a little under that release's cost.

The first version remembered only sweeps that reservations alone had cut. Its test showed that one restriction at the head of the queue turned it off, and a pad that reopens is the likeliest rush of all. Only a restriction that admits some flights does so now. The test fails if any one of these is removed: forgetting on a departure, the exceptions for admissions and for a flight's own plan, the priority, the snapshot's copy, and the second search.

A gap that the pad's volume fits and no flight can use holds the range back, and the cost is then as it was.

## A rush of connections

On the slower of two machines, a rush raised everyone's p99 to about 200 ms, and the generator ran 50 ms late. Six hundred requests at once open hundreds of connections. A test program showed that Linux holds up a new socket for 14 to 36 ms each time that it doubles a process's table of files, and Go makes that call without giving up its processor. Nodes and the generator now grow the table when they start (a9f8bb9).

That was not the whole cause. The only later run on that machine while its host was quiet still gave 114 ms, with the generator 27 ms late. The next guess, untested, is that 15 nodes and the generator simply fill the machine for the length of the rush. On the faster machine the p99 is 4 ms.

## What some layouts carry

Each row changes one thing in the first.

| Layout | Round trips an hour |
|---|---|
| 24 pads on a ring of radius 300 m. Each order is a timetable, and offers three pads and three pairs of layers, with margins of 10 m, 5 m, 10 s and 3% | 591 |
| Missions for ArduPilot, as in [the guide](../docs/guides/hubs.md#an-order) | 251 |
| Five pads offered | 650 |
| One pair of layers | 537 |
| One pad and one pair of layers offered, so no alternatives | 188 |
| The default margins of 30 m, 10 m, 30 s and 10% | 141 |
| 48 pads, radius 600 m | 1,300 |
| 12 pads, radius 150 m | 295 |
| 6 pads, radius 75 m | 148 |
| One pad | 17 |

Orders come at random, for customers 1 to 5 km away on any bearing. Each flies at 20 m/s, climbs at 3 m/s, stops for 40 s, and will wait ten minutes. The capacity is the highest rate, in steps of a tenth, at which three runs of two hours in an empty sky refused no order and had median delays within 45 s. To repeat it, run `AIRPACT_LONG=1 go test ./internal/rig/sim/traffic -run CompareLayouts -v`. `airpact bench deliveries` flies the first layout at 600 an hour, which is just over that capacity, in a whole pool, [among other traffic](../docs/reference/benchmarks.md).
