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

In a true burst nothing can be done ahead, since each request depends on the last. 600 requests for one pad then take 57 ms in the ordered step (73 ms on a loaded machine; `BenchmarkBurst`), which the table above leaves out. The cost is quadratic: each request tests every earlier one's pad, at about 0.3 µs each. Sharing witnesses between requests for the same pad would remove that, and has not been built.
