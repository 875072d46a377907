# Three times the capacity for writes

## The problem

The lanes in [overload.md](overload.md) had been measured with a flood of queries, and with a simulated server. Nobody had flooded real processes with plans.

## The measurement

`AIRPACT_LONG=1 go test ./internal/e2e -v -run TestAtThreeTimes`. Three single-node providers share one core. 300 callers find the capacity, and then plans of ten volumes arrive open loop at three times that for 20 s, with ten cancellations and ten emergencies a second. Nothing is retried. The machine had 32 cores and a load average of 40 to 60.

| Design | Capacity a second | Plans cleared a second | Cancellations served, of 200 | Their p50 / p99 | Plans with 503, 504 or no answer | Peak memory of a node |
|---|---|---|---|---|---|---|
| Lanes alone | 4,465 | 461 | 33 | 2,379 / 4,169 ms | 84,282 | 611 MiB |
| Lanes alone, a later build | 3,471 | 788 | 63 | 1,527 / 4,714 ms | 46,504 | 507 MiB |
| Lanes, and the sockets' backlog | 3,376 | 2,051 | 200 | 170 / 1,776 ms | 0 | 354 MiB |
| The same again | 3,203 | 1,801 | 200 | 168 / 1,117 ms | 0 | 311 MiB |

Emergencies fared as cancellations did. In all four runs every plan succeeded once the load fell to a quarter of the capacity.

## What was wrong

A profile of the collapse showed a node still decoding and proposing plans that would end in 504. A lane learns only from requests that finish, so when nothing commits it stays open to its fixed bound of 4,096.

Our reading is that the queue forms among sockets that are ready and not yet read. The logs' connections wait in it at every step of a commit, so no lane can protect an urgent request. We did not trace that directly; acting on it removed the failures.

## The first answer, since removed

A busy node sends a byte through a pipe, and times how long its own poller takes to notice. A timer would not do, since it does not wait among the sockets. After 250 ms above 100 ms, the node refuses ordinary plans whenever that wait is over 25 ms. It always takes 64 at once, and below that it measures nothing. These thresholds were the first tried.

The cost that remains is the refusals themselves: the pool clears about 60% of its capacity while it turns away four plans in five. The p99 of a cancellation is still over a second.

On two cores in all (load average 190), the test fails for another reason: the generator falls seconds behind, so that even a 429 shows a wait of 7.9 s, and 3 cancellations in 200 got no answer. It measures nothing there, and skips below four cores.

## It was not enough

On a later build (acd55ae), with a load average of 90 to 135 and the nodes' core not reserved, the test fails.

| Design | Capacity a second | Cancellations served, of 200 | Their p50 | Plans with 503 or 504 | 429 p50 |
|---|---|---|---|---|---|
| As above | 1,839 | 195 | 1,759 ms | 1,309 | 19 ms |
| The lane also counts the backlog's refusals, and stays congested while it refuses | 1,402 | 198 | 951 ms | 154 | 8 ms |
| The same again | 1,754 | 192 | 922 ms | 1,002 | 11 ms |

Refusals were quick, so the sockets' backlog was short and the wait was elsewhere: in the logs, the disk or the kernel's scheduler. We could not tell a regression from the busy machine. The second design did not pass either, and was not kept. Three of its runs at once starved their generators, and failed too.

On a machine that ran nothing else (1f34b59), it passed once and failed twice: 1 and 3 of the 400 urgent calls got 503 or 504, and served calls took 1.0 to 1.3 s at the median. So the busy machine was not the cause. Too many plans are let in each time that shedding pauses.

| Tried on a lightly loaded machine, and not kept | Cancellations' p50 | Passed |
|---|---|---|
| The lane stays congested for 3 s, and measures its rate over the real time between answers | 985, 746 ms | 1 of 2 |
| The same, the backlog's shedding congests it at once, and it holds 300 ms of work | 359, 401, 448 ms | 1 of 3 |

The second cuts the median to a third, but its p99 stayed at 1.6 to 2.7 s, perhaps from the rush before any shedding begins. It was not tried against the hub's bursts, which it might refuse.

## Where an urgent call waited

Each node then logged, four times a second, how long requests had lain in their sockets (the kernel knows), how long their handlers took, and how many entries were committed but not applied. In 8 s of overload at 2b369c2:

| At the two nodes that shed | |
|---|---|
| An urgent call in its socket | mostly under 120 ms |
| The same call in its handler | 0.4 to 1.8 s |
| Entries committed and not applied | mostly 70 to 270 |
| Plans in progress | up to 1,024, the client's limit on connections |

So the guess about sockets was mostly wrong, and so was one about the node's queue of proposals, where urgent commands already went first. The call waited in the log, behind plans that were already committed. Nothing can pass those. The one goroutine that applies them shared a processor with a thousand handlers, and the leader was deposed once.

The third node never shed at all. Its quickest plans stayed near the lane's half second and its sockets were read in time, so the queue moved into the client, where 9,808 plans timed out.

## The choice

The only place where an urgent call can pass is before the log, so that is where plans must wait. A lane works on `floor + working × target / time taken` requests, averaged over about one turnover. That is Little's law, and it needs no onset: an idle lane starts at its floor of 64. The target is three of the charter's round trips and 50 ms. The average moves with answers and not with the clock, so a stall does not empty it.

The rest wait in order, unread. That separates two questions that the old lane had to answer at once. How much to let in is decided at the first instant. Whether to refuse can wait a second, since a queue in the lane harms no urgent call.

| A queue is shed if | Why |
|---|---|
| It is over 256 requests, *or* half a second | By time alone, a client with 1,024 connections at a fast node never shows its overload |
| It is so as requests leave it | A stall for an election is no overload |
| Its peak is not an eighth lower in the next half second | The first version lacked this, and in simulation refused 24 plans behind a burst of 600 that was draining |

This replaced the lane's rule of congestion, the probe of the sockets, and the refusals of the queue for turns (0e07fe5). A request that finds room takes a mutex three times, and no timer.

| Six runs in a row, at 12542d3 and 1b8719a, on 24 cores | Range |
|---|---|
| Passed | 6, and one more on four cores |
| Capacity a second | 6,074 to 7,524 |
| Plans cleared a second under overload | 2,509 to 3,482 |
| Cancellations: p50; p99 | 218 to 259 ms; 612 to 951 ms |
| Emergencies: p50; p99 | 238 to 283 ms; 796 to 1,100 ms |
| Plans with 503, 504 or no answer | 0 |
| Peak memory of a node | 399 to 454 MiB |

The test is unchanged, and is among the default stages again.

Nothing was refused in `bench hub`, `contested` or `failover`, nor with a 30 ms round trip at 1,000 writes and 13,000 queries a second for each of five nodes, which is a node's share of scale 10.

## What is left

A refusal costs about 25 µs, over half of it in the kernel, against about 140 µs for a plan. At three times the capacity, refusals take half of the core. Near a capacity of 13,000 plans a second for one core they would take all of it, and the queue would be in the sockets after all.

The lanes described here were replaced by [sharing between operators](admission.md).
