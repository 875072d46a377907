# Shedding load

## The problem

At three times its capacity a node must answer 429 quickly, keep its memory bounded, and still serve cancellations. Capacity differs a hundredfold between a laptop that runs 15 nodes and a server, so no fixed bound on requests in progress suits both.

## The measurement

One node with `GOMAXPROCS=2`, in a pool of five single nodes. An open-loop client sent 1,000 queries a second for 8 s, then 15,000 for 16 s, then 1,000 again, each answered with about 400 volumes, and five cancellations a second throughout. The node served 1,800 to 3,800 such queries a second, so this is four to eight times its capacity. Each design ran once, on 32 cores shared with other work (load average 76 to 146). The figures are of the second 8 s of overload.

| Design | Cancellation p50 / p99 | 429 p50 | Served query p50 / p99 | Served a second | Peak memory | 429s in the 8 s after |
|---|---|---|---|---|---|---|
| Lanes alone (1) | 1,581 / 3,632 ms | 988 ms | 2,124 / 3,816 ms | 3,530 | 622 MB | 143 |
| Lanes, and turns on the processors (2) | 12 / 96 ms | 4 ms | 1,958 / 3,881 ms | 2,370 | 479 MB | 3,054 |
| The same, refusing when the queue for turns is 100 ms long (3) | 12 / 55 ms | 7 ms | 289 / 793 ms | 1,840 | 294 MB | 417 |

In (1) the client also ran out of file descriptors, and a quarter of its requests, cancellations among them, were never sent.

## What was wrong

**The first guess was that a lane for each class protects cancellations.** It does when requests wait for the log. It does nothing when they wait for a processor: the queue then forms among runnable goroutines, before any handler has seen them, and the Go scheduler serves them without regard to lanes. Even a 429 waited a second. A simulated lane had passed its test, because the simulation put the queue inside the lane. (1) is the code before 5ee7aa4.

Letting only three quarters of the processors search and encode moves the queue to where it can be seen, and keeps the scheduler's own short.

**In (2) served queries still waited 2 s.** The likely cause is that the lane lifted its limit whenever one request came in under its target, and then took thousands more before it noticed. In (3) a lane stays congested for as long as it turns requests away, and the queue for turns refuses by its own delay.

**Then a lane shed load after an election.** When the simulated server was made uneven, a 1.5 s pause left a backlog that looked like congestion, and 150 requests were refused. A backlog that is shrinking no longer counts.

## The choice

(3). Its price is goodput under overload, about half of (1) on two processors: one of the two is kept for the logs and for refusals. The share kept falls to a quarter on larger machines.

The turns remain, but the rules for refusing are now [those found for writes](write-overload.md#the-choice). With that test's flood made of queries, at 9,500 a second on one core, cancellations took 83 ms at the median and 371 ms at p99, in one run of 8 s.

The lanes described here were replaced by [sharing between operators](admission.md).

## The shares as they stand

At one node, an operator gets at most 64 MiB of memory and 64 ordinary writes in progress for each processor. While the pool is slow, it gets fewer writes, but enough for 100 a second with each processor. If writes pile up in the log, each node also limits those of all its operators together, down to the rate that it carried before. So a burst waits at its own provider's nodes, where emergencies and other operators pass it. Its costly work gets a quarter of the processors. That means routes, lists of flights, timelines, history, bodies over 64 KiB, queries over 25 km², and all its requests while they average over 1 ms.

Every body counts against that memory, and every answer until you have taken it, for which you have 20 s a MiB. A read whose answer does not fit gets 429. A write that has succeeded gets 504 then, and its repeat gives the answer. Streams count apart: they wait while your slow readers have 16 MiB of large events yet to take. Callers with no credential share a memory of their own, and the checks of tokens that a node has not seen get a quarter of its processors.

A request waits up to 2 s for its turn, so a burst is not refused, and an urgent one waits until its deadline. Once an operator's queue has not emptied for a second, its new ordinary requests wait only 100 ms. From the first refusal that holds for earlier ones too, until none has been refused for a second, or its requests slow to a quarter of their pace.
