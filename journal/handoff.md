# Handoff and flags follow from the index

## The problem

Custody must pass within 250 ms of falling due, with exactly one custodian through any crash, among 300,000 live volumes. Flags must reach an operator within a second, even at a provider that was down when they arose.

## The choice

An offer from the sender and an acceptance from the receiver take two rounds, and stall when the sender is dead. The offer carries nothing that the receiver lacks: it has the plan and the regions, so it can work out the legs. So the receiver alone acts, with one command, and every replica checks that its leg is due. The two-step form was not built.

One goroutine in each node keeps a heap of timers for the flights in the air that its provider has a part in. A change in the index only tells it where to look. What it does follows from the entry as it then is, so start-up, a snapshot and an overflowing queue all take the same path, and nothing about handoffs or flags is stored.

The seat sends the acceptance, and mirrors wait 100 ms and two round trips. In `TestCustodyFollowsTheLegs` six handoffs among nine nodes cost six commands.

"Overdue" is judged by pool time, which a node sees move only through the log. By its own clock, a node that was cut off would blame a healthy neighbour.

## Mistakes found on reading the first version

- A node uses its own clock while that is within 2 s of pool time, and pool time otherwise. When pool time stalls, "now" therefore steps back by 2 s. The timer loop compared against a "now" read once, and would have spun until pool time moved.
- A flight missing from the index was reported as ended. It is also missing while a diverged node rebuilds. News now waits for the tombstone or the archive.
- A position report replaced the hazard that an operator had declared, which could shrink it. Declared volumes now stay, beside the provider's cylinder.

The end secret is derived from the plan's fingerprint as well as the id. One secret for life would be handier, but a flight's id can be used again after 30 days, and whoever saw the old flight end could then end the new one.

## Measured

`airpact bench handoff` at scale 1 on one 32-core Xeon, from falling due until the operator is told. Other work kept the machine overloaded, so these are poor upper bounds. No answer was wrong in any run.

| Round trip | Seed | Load average | Handoffs | p50 | p99 | Ordinary clearance p99 |
|---|---|---|---|---|---|---|
| none added | 996650232 | 82 | 350 | 14 ms | 138 ms | 203 ms |
| 30 ms | 69091659 | 137 | 545 | 251 ms | 1,110 ms | 1,487 ms |
| 30 ms | 602354932 | 24, rising to 118 | 356, of which 63 never passed | 12 s | none | none |
| 30 ms, at scale 0.1 | 151930835 | 117 to 132 | 58 | 49 ms | 57 ms | 65 ms |

In the third run 337,786 requests failed, and the load generator itself ran 14 s late at the median while the nodes got 3.5 cores. It was not profiled, so starvation is the likely cause and not a proven one. The target at peak with a 30 ms round trip is not shown by these runs.
