# The mesh between nodes

## A healed link must not wait for TCP

After a silent black hole TCP retransmits at doubling intervals, so a link that was cut for seconds stays dead for seconds more. Closing a quiet connection on a timeout would lose messages to a peer that is only slow, which a loaded two-core machine makes common.

So a receiver answers traffic with a one-byte beat, at most every 100 ms. A sender that hears none for 300 ms plus two round trips keeps writing to its connection, and starts a fresh dial every 100 ms beside it. A beat ends the race; a finished dial replaces the connection. In the package's tests a restarted peer was reached in 104 ms, and one behind a healed black hole in 96 ms (one run each, loopback, race detector on).

## Who makes the write

At peak, a five-second profile of a seat put 12% of its CPU in the mesh's writes and 7% in its reads. Three designs were built. Each comparison ran two 15-node pools at once on one busy 32-core machine (load average 30 to 70), so that both met the same noise: `bench peak --scale 0.2` for 8 s, `GOMAXPROCS=4`, a new seed for each pair.

| Design | Cores, 15 nodes | Ordinary p99, ms |
|---|---|---|
| A writer goroutine for each peer | 5.82, 7.26, 6.81 | 17.5, 6.8, 9.2 |
| Write on the sender's goroutine when the link is idle (da12eed) | 5.56, 6.88, 6.46 | 28.1, 8.9, 11.9 |

Writing inline saves a wake-up and 5% of the CPU, but p99 was worse in all three pairs. The likely cause is that the replica sends under its lock, so each system call lengthens every other goroutine's wait. A two-node echo showed no difference (21 to 23 µs a round trip, against 21 to 22). It was removed in 19d6613.

| Design | Cores, 15 nodes | Ordinary p99, ms |
|---|---|---|
| A writer goroutine, `net.Conn` | 6.89, 6.94, 6.50 | 5.6, 11.3, 10.1 |
| The same, with raw system calls | 6.55, 6.60, 6.21 | 5.1, 7.8, 10.0 |

Raw calls save the same 5% with no cost in p99, and were kept. With 256 messages in flight writes coalesce, and a 120-byte echo cost 0.7 µs and one allocation at each end.

Runs at scale 1, one after the other, were useless on that machine: one build's ordinary p99 ranged from 36 ms to 2.5 s.

## Writing inline after all

The loss above came from making the system call under the replica's lock. Now messages are queued under it, which fixes their order, and written after it by the same goroutine (1361c0b; its parent has the writer goroutine). The socket never blocks that goroutine: what the kernel will not take is left for the link's writer, as is any queue over 64 KiB.

Two pairs of 6 s runs at the peak, on a shared machine: 7.99 and 8.17 cores against 8.28 and 8.53, with p99 7.9 and 7.3 ms against 7.7 and 6.7. So about 4%, and no sure change in the tail.

**The wrong guess** was that each hand-off saved is a wake-up saved. When the poller returns with work, the Go runtime wakes a second thread in any case, and a hand-off while that one spins is free. What counts is the number of messages.
