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

## The first trials

One run each, of the command above, with one node traced. The last column is how long the machine waited for its host, so the middle rows were the most disturbed. * is void.

| Build | Clearance median; p99, ms | Query median | Failed requests | Host, s |
|---|---|---|---|---|
| Before | 108; 1,431 | 220 | 23,439 | 8 |
| Markers are roused* | 113; 1,343 | 227 | 11,587 | 48 |
| And nobody is woken under the lock, and lag leaves half of the turns* | 115; 469 | 253 | 263 | 36 |
| And no huge pages | 84; 457 | 154 | 0 | 3 |

The line still stood in all four, which led to the other changes.

## On the fifteen machines again

With these changes and [several others](where-the-time-goes.md), so that none has a figure of its own, one run at scale 10 failed 85,000 requests where the first had failed 956,000. A typical filing waited 63 ms for admission, against 200. The machines were now 80 to 89% busy, so **scale 10 is still not carried, and what it lacks is processor time.** Both runs are void. In the profile, marking by requests is 0.25%, rousing 0.4%, and the scheduler's lock 0.7%.

That profile also showed the search for late waiters holding the lock for about 0.3 ms in every 10, since it followed each waiter's link to the next. It now passes over a line in which nobody's patience can have run out. That was not timed.

**Not measured:** the finished changes by themselves on a quiet machine, and `bench overload` before and after. The test of three times a pool's capacity passes.

## Wrong guesses

At scale 10, filings also waited 230 ms for the leader, at every provider.

- **That providers had used up their shares of the log.** A command was priced at 15 µs, so the largest provider needs a tenth of its share. In the runs above, no batch was ever held back for that.
- **That the 1 MiB which is prepared ahead had run out.** A lane waits for the leader to prepare its commands, so that bounds the bytes under way. In the simulation, with commands of 600 bytes, it did not bind at 15,000 a second even with a round trip of 90 ms. It did at 30,000 a second and 60 ms: the p99 was 173 ms, against 105 with 2 MiB. So scale 20 may need more.
- **Late preparing does bind.** When the simulated leader prepared only half of its entries ahead, 15,000 a second at 90 ms had a median of 364 ms, against 146. A leader that is short of processors could do the same, and nothing yields to that work as it does to applying. This was not seen on real nodes, where [relayed batches](shares.md#a-large-providers-lane-collapsed) are the likelier cause.

## A second look

A second reader found no lost wake-up and no leaked turn. A single node, built with `-race` and held to one or two cores of a loaded machine, then took queries from 600 connections, of which a seventh hung up. It also met emergencies, a revocation, a pause of 4.3 s and a shutdown. No answer was stale or missing, the revoked credential got no more, and nothing was left in progress.

On two cores, all 41 emergencies cleared, the slowest in 0.65 s. On one, they took up to 3.4 s both before these changes and after. In the run with the pause, they took up to 6.7 s, and one was refused. Those who hung up came back at once, 290 times a second, which is probably more than such a node can even read. That was not traced.

**`TestStalledUploadsHoldNoTurn` failed now and then, and did so before these changes too.** It opened 304 uploads in turn, and needs all of them open at once. In a program whose processors are all busy, each dial waits for the runtime to look at the network. So the first upload's 4 s ran out before the last had begun. It now opens them together, under the same limits. Beside four spinning goroutines on two processors, it had failed 8 times of 8, and now passed 12 of 12.

## Left as they are

These are shares of all nodes' processor time, on the fifteen machines.

| Cost | Why it stays |
|---|---|
| A filing's reads of the book: 0.45% | Too small. Keeping a route or a name does not show at all |
| A `Call` for each request: a tenth of the garbage | It is a context, which any package may keep, so it cannot be pooled |
| Streams: 5.6%, or under 4 µs an event | Half is misses of the cache while matching |
| Events arrive 120 ms after their change | Rounds are three times as long at that load. [Short ones](sheets.md) cost streams a quarter more at the least, and clearances need those processors |
| Socket reads and writes: 4% | There is one of each for a request |
