# The load generator

[A generator that is not the limit](generator-cost.md) replaces how requests are sent and drawn, and [judging by place](judging-by-place.md) how several machines share their writes.

All figures are from one 32-core machine that other work was loading heavily (load average 25 to 120), unless marked idle. They show what the generator does. They are not the pool's figures.

## One plan in twenty conflicts, at any scale

Flights drawn at random conflict at whatever rate their density gives. A rough count of crossing strips gave 8% to 45% at scale 1, depending on how long a volume is, and most plans at scale 10. That was an estimate and was not built. Spreading scale 10 over ten times the hours or the area would have kept the rate, but would also have kept a query's answer the same size, which flatters the pool.

So the generator plans, as operators do. It keeps its own copy of the sky, moves blocked volumes to other layers, and aims one plan in twenty at a booked flight. Plans are drawn in batches of up to 512 side by side, each from its own random stream, so the schedule does not depend on the number of cores. A minute's schedule takes 2.5 s at scale 1 and 25 s at scale 10.

Replayed one write at a time (seed 3, 40 s of writes):

| Scale | Live volumes before, after | Ordinary refused | Hub refused | Busiest hub, flights an hour |
|---|---|---|---|---|
| 1 | 300,311, 299,186 | 5.0% | 5.5% | 620 |
| 10 | 2,998,957, 2,986,855 | 5.1% | 5.2% | 629 |

The planner uses the pool's own geometry, but only to choose traffic. Answers are judged by the checker's.

Two wrong guesses, both found because a run prints the mix that it achieved:

- Counting a flight as crossing when any of its volumes is centred in another region gave 17% by the pool's legs, not 20%. The planner now counts legs, and a run shows 19.4%.
- The contested cell first left flights with a write under way out of its count. When the pool was slow, every write became a new flight, the cell filled, and 97% were refused. With those counted and 35% of the slots booked, 47% were refused, since lanes clash as well as pads. With 25% booked, 26% are.

## The generator's own pauses

In the first runs at scale 1 the generator started requests up to 900 ms late. Much of that was the loaded machine, but the worst seconds were also those of the generator's garbage collections.

| Tried | Result |
|---|---|
| `GOGC=300`, and a pooled answer buffer for each query under way | Every buffer grew to a hub answer's size. In a stall they held 500 MB, and a collection took 535 ms |
| Answers skimmed in the client's own buffer; 12 threads, not 32 | A collection of 110 to 190 ms every 6 to 8 s. Those seconds had a p99 of 70 to 260 ms, and most others 5 to 35 ms |
| Collector off, under a 3 GiB runtime memory limit | Collapse. The runtime collected without pause, requests piled up, and two thirds of them failed |
| Collections started by the generator, with no limit | The guess was that with no deadline, requests would not be made to help with marking. Wrong: helping still took 0.7 to 3.1 s of CPU in each |
| The same, with the last idle goroutine reused first | 0.08 to 1.5 s of helping; the machine's load fell too, so the gain is not proved |
| No collection until the heap passes 16 GiB or a third of memory (kept) | A 60 s run at scale 1 has none. Lateness was 0.15 ms at p50 and 2.4 ms at p99 |

The generator allocates about 190 MB/s at scale 1, the largest share in `net/http`, and uses 3 to 4 cores. Longer or larger runs do collect, so each result says how often.

The pacer sleeps in the kernel, since an idle Go runtime rounds timers up to a millisecond. On the idle machine, at 21,500 requests a second, it was 0.11 ms late at p50 and 0.38 ms at p99.

## Several load machines

Every part draws the whole schedule from the seed and sends its own providers' share. The seed gives the plans but not their outcomes or tokens, so parts exchange their recorded writes afterwards, and each judges its own queries, which are the bulk. Two parts at scale 10, with 313,000 writes between them, shared about 1.3 kB a write, held 6 GB each, and judged in 10 s. A full minute at scale 10 would be about four times that.

Waits are merged as raw samples of about 20 bytes, not as histograms. That keeps percentiles exact, and any breakdown by class, provider or second can be made afterwards.

## etcd

Five members, 1,500 puts and 20,000 gets a second. Idle machine, 10 s: put p50 1.5 ms, p99 4.4 ms, 10.9 cores. Loaded machine, 20 s: 2.5 ms, 15.6 ms, 8.7 cores. So a comparison means something only when the two run alternately on a quiet machine.
