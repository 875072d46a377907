# Proving a read fresh

## Problem

A query must show everything that was acknowledged before it began, at any node, without trusting a clock. At the peak there are thirteen queries to each write, and their target is a p99 of 75 ms with 30 ms between providers.

## Options

- **Through the leader,** as Raft's ReadIndex does: ask the leader, which confirms its term with a majority and names an index to wait for.
- **Ask a quorum directly** (`core/read.go`): ask the seats what they hold, and wait until all that is committed here. Among rivals it waits for one seat more than a majority.

The first is `internal/sim/tradeoffs/read-index.patch`, which applies at 9aaa520 and was removed in c6137f7. It shares rounds among readers and paces them as the second does, and seats answer the leader at once. The leader names the end of its log, not its commit index, because [seats commit without it](direct-acknowledgements.md).

Both ran at 9aaa520 in the harness of [one-log.md](one-log.md): five seats, 1,500 writes and 20,000 barriers a second, 30,000 live volumes, and every barrier checked against the last acknowledged write. The machine was busy (load average 74 to 170), so time is simulated, and work and syncs take none. Ranges are over three seeds, run alternately.

| | Through the leader | Directly |
|---|---|---|
| 30 ms round trip, p50 / p99 | 66 / 69 ms | 35 / 37 ms |
| The same with three nodes a provider | 67–68 / 70–72 ms | 37 / 40 ms |
| 1 ms round trip, p50 / p99 | 5.7–5.8 / 7.5–7.7 ms | 4.3 / 6.4–6.5 ms |
| Messages a second, at 30 ms (about 10,900 with no reads) | 14,800–15,000 | 16,000 |
| Of those, to or from the leader (about 7,700 with no reads) | 11,600–12,100 | 9,100 |
| CPU of all nodes for each write, reads included | 622–724 µs | 647–688 µs |

The leader's provider was then lost one second into a four-second run, at 30 ms. No read failed at the other four.

| Reads: p99; longest | Through the leader | Directly |
|---|---|---|
| Its connections break | 377–401; 422–449 ms | 52; 81–84 ms |
| It goes silent | 463–469; 509–513 ms | 52; 81–82 ms |

The direct way was measured again at 963cba0, after its rule for a bare majority had changed, and gave the same waits at 30 ms, steady and with connections breaking.

## Choice

Directly. It takes one round trip where the leader's way takes two, which would leave 3 ms of the target for all real work. Reads go on through an election, the leader handles a quarter fewer messages, and no reader takes one rival's word.

## Costs and surprises

- Every seat asks every other, so messages grow with the square of the providers. With five that is 7% more in all. Larger pools were not compared.
- At a 1 ms round trip, most of either wait is the 3 ms tick that rounds share.
- With one provider of five down, the direct p99 stays at 52 ms, not 37. The spare seat then means all four, the leader among them, and the leader holds entries that have yet to reach anyone else.
