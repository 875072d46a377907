# Callers keep away from a node that keeps stalling

## The problem

One node runs for half of the time, in stalls of 50 to 500 ms. [A client leaves a frozen node](leaving-a-node.md) after 260 ms, and comes back as soon as the node answers, so it met every stall again.

At first the fault did not show. With `bench slow-mirror` on one machine the p99 was 77 ms, since callers prefer the seat and hardly call a mirror. On separate machines a busy seat [asks to be spared](spreading.md), and each mirror then gets 40% of the calls. A seat that has moved away from a stalling node leaves its callers searching too. So the runs below had every seat ask to be spared, by [a patch](stalling-node-spared-seats.patch).

## Options

| Option | The catch |
|---|---|
| Each client counts a node's slow calls, and avoids it for longer each time | Most of a provider's callers have a call every few seconds. Each would pay several slow calls to learn, and one whenever it tried again. The rule that weighs a node by its calls' times is of this kind, and is the first row below |
| Repeat a call at a second node after 100 ms | The call still takes 150 ms, and a write's tries are no longer one after another. Not built |
| Siblings name the stalling node in their answers | A client knows nodes by URLs, which may be proxies'. It would not help a caller whose first call goes to that node. Not built |
| The node fails `/readyz` | It would reach plain clients behind a load balancer. But an orchestrator and a rolling upgrade also go by that, and the node does serve. Not built |
| The node says that it stalls, by its own measure alone | On a starved host every node says so, and the seat loses its preference for nothing |
| **The node says so only if it stalls far more than its siblings** | Chosen. Two stalling nodes of three say nothing, since the third could not take all the calls |

The word is `Airpact-Spare: 100`, in the header that a busy seat already sends. The Python and TypeScript clients and the last release's Go client already give such a node fewer calls, so they needed no change. That is by reading, and they were not timed. The Go client now calls the node only if its siblings have failed or refused. Every 5 s it asks `/healthz` beside its calls, so coming back costs no slow call. Its streams move at their next look.

The generator's sender does the same, and each operator's sender finds the node for itself.

## What it gained

`airpact bench slow-mirror --providers 3 --scale 0.05 --round-trip 30ms --duration 25s --warm-up 8s`, on four cores of a busy machine. Both builds have [the book's changes](stalling-holders.md). No request failed, and no answer was wrong.

| Seeds 11; 12 | Clearance p99, ms | Query p99.9, ms | Queries that were repeated |
|---|---|---|---|
| The node says nothing | 202; 255 | 306; 304 | 87; 82 |
| It says that it stalls | 69; 71 | 139; 148 | 11; 12 |

At the whole peak, on 32 cores, with `--round-trip 30ms`, each cell is one run's clearance p99 in ms. "Before" already [moves the seat and the lead](stalling-seats.md), and "after" adds this change and the book's. The runs of a minute had new seeds and a later build. No request failed, and no answer was wrong.

| | 25 s, before | 25 s, after | 60 s, after |
|---|---|---|---|
| `slow-mirror`, with the patch | 360\* | 138\* | 67 |
| `slow-seat` | 393\* | 77 | 62 |
| `slow-leader` | 293 | 282 | 105 |

A star marks a void run, in which the host withheld much of the machine's time. So only the last row compares like with like. Its worst class has 127 corridors. Its ordinary plans went from 222 to 175, and its queries from 129 to 68.

## What went wrong

- The finding flickered. A node that has just woken has heard no sibling lately, and so cannot compare itself. A caller that asked at that moment would have come back. The node now keeps its word for 5 s.
- With all nodes stopped together, a book's spare nodes said that they stalled alone, in at least 20 of 40 seeds of the simulation. A spare hears only its own seat, and compared itself with the others' statuses from before the stalls. It now compares itself with that seat alone.

## What it costs, and what is left

- The other two nodes take half as much again. If that makes them stall alike, the first takes its word back.
- The first two or three stalls cost as much as before, and so may each caller's first call at that node. In the small runs no call waited over 130 ms after the ninth second. At the peak, some call still waited about 300 ms in one second of five late in the minute. We take those for rare callers' first calls, and did not trace them. With the first two seconds, they are why `slow-leader` misses 120 ms in a run of 25 s.
- A caller that sends to each node in turn, as `--client plain` does, gains nothing.
- Only a node on Linux says it, as with its load.
