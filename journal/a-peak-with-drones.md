# A peak with drones and many operators

All figures are from a 32-core machine that other work was loading heavily. They show what the generator does, and are not the pool's.

## The problem

The peak had 1,500 writes and 20,000 queries a second, and not one drone in the air. Larkmoor has about 2,500 aloft, and each reports once a second. Every report was logged, so the real peak had 4,000 writes a second, and every figure described 1,500. One client with no limits also stood for all of a provider's operators, so it shared queries as no real operators can, and no request ever met an operator's limit.

`bench deliveries` had the same gap. It booked an hour that began an hour later, so no drone ever stood on a pad that another needed.

## What was chosen

**Drones.** `traffic.Fleet` draws 2,500 drones, each a chain of ordinary flights. The first is under way when the run begins, and each of the others departs as the one before is ended. So the number aloft is constant, and filings, activations and landings come at their natural rate: 27 activations in 20 s for 250 drones. A drone says `ground` for 3 s at each end.

**Operators.** There are 400, and the nth at a provider has the weight 1/(n+7)². The default limit is 1,000 requests a second at a node, and a provider gets 4,800. These shares were worked out, and only the last was built:

| Weights of 80 operators | The largest sends | Largest to smallest |
|---|---|---|
| 1/n | 20%, or 970 a second: at its limit | 80 |
| 1/(n+1) | 13% | 40 |
| 1/(n+7)² | 13%, or 615 a second | 118 |

A larger scale repeats the 80 sizes, so no operator outgrows its limits. One provider under a provider's whole peak (`--scale 0.2 --providers 1`, 20 s) had no retry and no failure. Each operator has its own client, subscriptions and stream. They share their provider's connections, since a process has too few files for more.

**When the flights are filed.** A booked flight can be filed at any time before the run. One that is flown must agree with the clock, and nobody knows when the preload will end. So the parts of a run now agree on two moments: the launch, from which all flown plans count, and the start, once the drones are up. The other choice was a fixed allowance for the launch. It would have wasted time at a small scale, and started the load late at a large one.

**`--bare`** leaves both out, and draws the same flights and queries as before. It runs against nodes of 280435f, which refuse a report's `status`.

## What it costs

A flight that is blocked is drawn again, whole. The booked flights change layers instead, but a drone cannot jump 100 m between two reports.

| Scale | Flights, for a run of 60 s | Drawn in | Still blocked after 200 draws |
|---|---|---|---|
| 1 | 3,763 | 0.3 s | 0 |
| 10 | 39,380 | 8 s | 0 |
| 20 | 82,206 | 52 s | 132 |

It is one thread, and the sky of one metro is nearly full at scale 20. A drone whose flight is refused stays on the ground until its next.

## A wrong guess

The delivery drones first climbed to their homeward layer during their stop. The plan has them climb after it, so 332 of 8,980 reports from the air were astray. The run showed this only because it counts them. A test now flies each path through its plan.
