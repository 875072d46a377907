# Why requests waited for turns beside idle cores

## The problem

On fifteen machines of 7 cores at scale 6, the machines were 40% idle, and yet the slowest hundredth of filings waited 110 ms for admission. Slow requests in the logs came in episodes. Applying fell 160 ms behind, and queries then waited 400 ms for turns.

We took execution traces of three single nodes on 18 quiet cores, with `bench peak --providers 3 --nodes 1 --round-trip 30ms --tls --node-cores 18 --scale 6 --writes 6000 --queries 24000 --subscriptions 12000`. That load just overloads them. A node had ten turns, and these are means over 10 s:

| What the trace showed | |
|---|---|
| Requests in line, each with a goroutine | 1,990 |
| Waits for a turn, a second | 27,000, since each query waited twice |
| Turns held by a goroutine that had been woken and had no processor yet | 3.7 or more |
| Goroutines asleep on the scheduler's lock | Over 20. A sleep took 0.6 to 1.6 ms, or 5 to 8 during a collection, for a hold of under 1 µs |
| Switches between goroutines, a second | 127,000 |
| Goroutines helping to mark, during a collection | 4.7 |

So a line made each request dearer, and that kept the line standing. The causes:

1. **A convoy at the lock.** A `sync.Mutex` spins only while its processor has nothing else to run. At a busy node, everyone who met a holder slept, and was then handed the lock while still waiting for a processor. The holder also woke waiters, which is a system call, and allocated, which may mean marking.
2. **A goroutine for each request in line.** By our reading of the runtime, each one's first allocation in a collection takes 64 kB of the markers' credit, so thousands of them leave none.
3. **Two turns for a query,** of which the first was for a few microseconds of decoding.
4. **Lag cut a node of 7 cores to one turn,** although applying cannot use the other six.
5. **Idle processors that mark** look for no other work: [idle-markers.md](idle-markers.md).

## The changes

- Nothing that is done for each request allocates or wakes anyone under the lock, and the lock is tried for 5 µs before sleeping.
- A parked call that must wait for its turn is parked again, in its operator's line. It gets a goroutine only with the turn.
- A query of up to 1 kB is decoded with no turn, unless its heights need the terrain.
- Lag leaves one turn for every two processors.

Who is served first, and who is refused, is as before. A query that is refused for lack of turns now learns that after its round.
