# Idle processors that mark

## The problem

[Earlier runs](tail-at-scale.md) showed that a node's queries wait about as long as each collection takes, with processors to spare. More turns only softened that.

During a collection, the runtime sets a quarter of the processors to mark, and any other that runs out of work marks too. That one then no longer counts as idle, so nobody wakes it for new work. It stops only for its own queue, the global queue, a readable file, or a preemption after 10 ms or more. But a goroutine that is woken joins its waker's queue, and a timer stays with its processor. So a node's work gathers on the few processors that happen to be busy. [Swept reads](swept-reads.md) make it worse, since callers' sockets no longer count as readable files.

## Options

| Option | Verdict |
|---|---|
| Turn idle marking off | The runtime does that only for the collection that it forces every two minutes, and has no setting for it |
| Fewer processors as a collection begins | Their number cannot change back until it has ended |
| Goroutines that spin with `Gosched` | They find themselves on the global queue, so their processors never take others' work |
| **A timer's file that becomes readable every 200 µs, during the node's own collections** | Built: `monitor.Rousing`. Each time, one marker stops and looks everywhere |

## What it gained

**A gain is likely, and has not been shown.** A small program woke 20 jobs of 100 µs each millisecond, on 7 processors, while it collected a heap of 8 million objects. These are three pairs in turn, on a machine with a load of 66 on 32 cores.

| | A job's median wait, ms | Its p99 | A collection, ms |
|---|---|---|---|
| Plain | 4.2, 6.2, 7.7 | 36, 48, 52 | 379, 574, 567 |
| Roused | 1.6, 4.9, 0.9 | 45, 80, 14 | 659, 898, 537 |

In [overloaded nodes](turns-at-size.md#the-first-trials), which have few idle processors, a worker that was woken during a collection waited 3.3 ms against 4.5, in one run each. The waits of clearances did not change. It takes 0.4% of a node's time at scale 10. It should be timed at a load that the node carries, on a quiet machine, and removed if it shows nothing there.

## At the peak, on a quiet machine

**It gains nothing there.** These runs of `airpact bench peak --round-trip 30ms --duration 62s` took turns on 32 cores, and the builds differed only in `Rousing`. Each had a line of log for each filing. None was void, and no answer was wrong.

| | Roused | Plain |
|---|---|---|
| Seconds for which the processors waited for their host | 79, 10, 4 | 22, 2, 1 |
| Clearance p99, ms | 74.3, 60.0, 59.3 | 61.0, 58.2, 57.6 |
| The p99 of filings that overlap a collection at their node | 82.9, 61.0, 62.7 | 62.6, 61.7, 59.4 |
| A median collection, ms | 65, 60, 60 | 59, 51, 50 |
| Nodes' cores | 12.7, 12.2, 12.0 | 12.1, 11.7, 11.3 |

It was removed. The host favoured the plain build in each pair, so these do not show that `Rousing` costs anything either. It was not timed alone at a larger scale, where collections are longer.
