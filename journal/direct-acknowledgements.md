# Learning of a commit

## Problem

Four writes in five start at a provider that does not lead. In plain Raft such a write makes four trips: to the leader, out to the seats, back to the leader, and to the proposer. With 30 ms between providers that is 60 ms of a 75 ms target.

## Options

- **The leader's word.** Seats acknowledge to the leader at once. It announces a commit at once to a provider with a batch in it, and to the others at the next tick.
- **Every seat counts** (`core/commit.go`). Seats also tell the proposer's seat what they hold, and it applies Raft's commit rule itself: three trips.

The first is `internal/sim/tradeoffs/leader-commits.patch`, which applies at 9aaa520 and was removed in c6137f7. Both ran at 9aaa520 in the harness of [one-log.md](one-log.md), with five seats, 1,500 writes and 20,000 barriers a second and 30,000 live volumes. The machine was busy (load average 74 to 173), so time is simulated, and work and syncs take none. Ranges are over three seeds, run alternately.

| | The leader's word | Every seat counts |
|---|---|---|
| Write at 30 ms, p50 / p99 | 63–64 / 66–67 ms | 48 / 50 ms |
| The same with three nodes a provider | 64 / 66 ms | 47 / 49–50 ms |
| Write at 1 ms | 2.6–2.8 / 4.6–4.8 ms | 2.3 / 4.3 ms |
| Read at 30 ms | 50 / 53 ms | 35 / 37 ms |
| Read at 1 ms | 5.0–5.1 / 7.7–7.8 ms | 4.3 / 6.4–6.5 ms |
| Messages for each write at 30 ms, with no reads | 8.1–8.2 | 7.2–7.5 |
| Of those, a second, to or from the leader | 11,300–11,600 | 7,600–7,900 |
| CPU of all nodes for each write, with no reads | 524–550 µs | 480–549 µs |

## Choice

Every seat counts. It saves half a round trip on a write, and as much on a [read](fresh-reads.md), which waits for entries that others held to be committed here.

It looks as if it should cost more messages, and with five seats it costs fewer. Only the seat whose provider is waiting is told at once. Acknowledgements to the leader can then wait for a tick, and the leader need not announce commits, which takes a third of its messages away. Larger pools were not compared.

The price is a second place that knows the commit rule. While seats move, it stands aside and waits for the leader.
