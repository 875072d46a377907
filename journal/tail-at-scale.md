# The tail at ten times the peak, and with 25 providers

All runs are on separate virtual machines with a 30 ms round trip, 20 s each with a new seed. Each row is one run, so only large differences mean anything. The machines' network is a tunnel with one thread, which was 70 to 75% busy at scale 10 and dropped packets in bursts.

## Scale 10

| Build | Ordinary p99, ms | Query p99 | Failed |
|---|---|---|---|
| The last release (its published run) | 1,340 | 13,682 | 34,615 |
| fasthttp, inline sends, the old shedding rules | 257 | 465 | 0 |
| The new lanes | 4,209 | infinite | 301,072 |
| The same, with twice the garbage allowed | 2,220 | infinite | 337,915 |
| The client backs off; collections start early | 248 | 679 | 0 |
| The same, with 5 or 6 of 8 processors at four providers | 179 | 409 | 0 |
| More turns; no lock to join a read round | 370 | 489 | 0 |
| The client picks the least busy node; snapshots take turns | 306 | 496 | 0 |
| Nodes tell their load, and slow rounds shed nothing (three runs, on other machines) | 139, 129, 129 | 130, 115, 116 | 0 |

[performance.md](../docs/performance.md) has the present figures.

**A storm of retries.** In the two failed runs one provider's nodes fell behind during the warm-up and never recovered. The client tried every node each second for ten seconds, so each node refused about 70,000 requests a second while 13,000 were offered, and its tunnel was full. Now the client stops going round when all nodes have refused, and doubles its pause (98bcfd3): five attempts where there were thirty.

**Garbage collection.** Second by second, the query p99 was 55 to 65 ms, except when a node collected: then it was about as long as the collection, 150 to 300 ms every 2 to 6 s.

- *The first guess was mark assists.* Starting each collection early, far from the runtime's goal (7ab1666), did not remove the spikes, and assists stayed at tens of milliseconds a cycle. What helped in that commit was the larger allowance: a third as many collections.
- *The second was idle mark workers crowding out the tunnel.* With fewer processors the spikes were the same.
- An execution trace showed queries waiting for their *turn*: 268 s in all during one collection of 239 ms, against 3.5 s before it. A turn is held while its goroutine waits to run, so six turns and a scheduling delay of 0.6 ms cap a node at 10,000 queries a second. There are now four turns a processor, and the two locks that every query took are gone (13698db). Mirrors' collections then mostly stopped showing. Seats' still do: with a collection, their processors are 85% busy.

**Snapshots together.** The random stretch of the gap between snapshots was lost once a snapshot outgrew the least gap, so all five seats wrote 350 MB in the same second (72a6ecb).

**What is left** is seats' collections, and stalls of about a second in which a provider's nodes sit idle. Those match the tunnel's drops and TCP's timeouts, which the kernel counted in thousands. An index that the collector can skip was not built: it marks about 2.3 million objects.

## Scale 10 again: a convoy behind one lock

Each group of rows is one set of machines. Sets differ by more than most changes do, so compare only within one.

| Build | Ordinary p99, ms | Worst class | Query | Resyncs |
|---|---|---|---|---|
| **First set.** Matching on several processors (c647f8a) | 130 | 161 | 123 | 13 |
| The same, telling clients of a collection's marking | 121 | 134 | 106 | 16 |
| The same, answers over 8 kB compressed with zstd (bc0a478) | 150 | 224 | 141 | 10 |
| The same, with no garbage collection | 142 | 203 | 128 | 20 |
| The same, profile-guided, and traced | 142 | 194 | 134 | 17 |
| **Second set.** A lock for each cell (313f857), buffers used again (4f62cbe) | 91, 99 | 117, 114 | 84, 91 | 15, 13 |
| The same, telling clients of the marking | 78 | 90 | 74 | 21 |
| **Third set.** Told through the sweep too (5d40c18); streams keep up; issued credentials | 122, 117 | 135, 120 | 111, 101 | 4, 4 |
| **Fourth set.** 3f12996 | 118, 121, 111, 219 | 150, 121, 124, 219 | 112, 107, 100, 279 | 4, 5, 2, 5 |
| The same, configured credentials | 180 | 204 | 292 | 6 |
| The build before all these (e8c4cd6), configured credentials | 136, 119, 149 | 150, 154, 175 | 123, 112, 139 | 4, 6, 13 |

**Two wrong guesses.** Compression halved the bytes and left the tunnel as busy as before, so its cost is in packets; the nodes paid half a core each. And with the collector off the tail was no shorter, although fresh memory has its own cost. So the collector was not the whole cause.

**The trace showed a convoy.** One read-write lock guarded the spatial index. In 440 ms with no collection, searches slept on it 7,600 times, about once each, and the ordered step spent 127 ms waiting for entries whose preparers were in that queue. Go hands the lock to sleeping readers, and the writer then waits for the scheduler to run them all. A collection slows the scheduler, and the convoy multiplied that. Requests that settle the sky first waited up to 150 ms.

| Cure | Why, or why not |
|---|---|
| Two copies, one read while the other changes | Not built: 138 MB more at scale 10, and twice the work for each change |
| Fewer, longer holds | Not built: every search would wait up to 6 ms |
| **A lock for each cell, and a map that readers need not lock** | A search costs about the same in `BenchmarkIndex`, and a change up to 20% more. Changes no longer queue behind searches |

**Telling clients of a collection.** The node starts each one itself, so it can raise `Airpact-Load` 50 ms ahead. That helped in both pairs of runs that isolate it. The version kept lasts through the sweep, which is simpler and was not compared with it. It needs siblings with room: the two worst runs of the fourth set were at one provider whose machines had none, and the older build had no such run.

**The honest sum.** On the same machines the ordinary p99 was 111 to 121 in three runs against 119 to 149, and 180 and 219 in two more. One run of 90 met the target, and none of the final build did. The gain is within the noise of these machines.

**Streams.** The dispatcher needed most of a core, and now shares long batches out. The resyncs stayed, and a trace showed the node blocked on its socket: the generator parsed events on one goroutine (c429da1). Most of the drop in resyncs is that, as the last row shows. Once behind, a reader matched its backlog on one processor and could never catch up (a723968).

**Not kept.** Profile-guided optimisation saved no processor time (53.2 cores with a trace running, against 52.1). Huge pages made a random read 15 to 40% faster in a test program, but touching them first was three to seven times slower.

## 25 providers on nodes of two cores

| Build | Leader's machine busy | Clearance p99, ms | Query p99 |
|---|---|---|---|
| As the last row above | 88% | 156 | 100 |
| The leader's pace 8 ms, not 5 | 82% | 152 | 96 |
| Messages in reused buffers (2995b8c), and by chance a slow machine led | 93% | 2,005 | 14,017; 32,807 failed |
| Nodes tell their load, and slow rounds shed nothing | 77% | 95 | 84 |

Every clearance passes through the leader, whose machine also sends each entry 24 times. In the first two runs the pool's p99 rose every 3 s, with the leader's collections: it made 75 MB of garbage a second, over half of it encoded messages.

**A wrong guess:** picking the node with the fewest calls in progress would spare the leader. It does not. Its mirrors wait for it, so they look as slow as it does, and being a hop nearer it even gets more. So nodes now say how busy their machine is, and the client weighs by the square of what is spare. The machine's figure is used, and not the process's, because most of a leader's load is in the kernel.

The failed run also showed a fault in the lanes. They took a slow read round for overload and let in fewer queries, which cannot shorten a round. That wait no longer counts (`TestQueriesAreNotShedBecauseThePoolIsSlow`).

One more national run's result was overwritten before it was read. Its seed was run again, and gave the 74 ms in the manual.

## A false alarm in the failover runs

Three of six failover runs reported an acknowledged flight as lost. The script that ran them wiped all 15 disks and started the next pool every 58 s, while a generator was still retrying at the dead provider. Each 404 came 4 to 5 s after such a wipe, from the new, empty pool, and two other runs refused to start because the last one's flights had reached their pool. Four of the seeds were run again, each to its end, with no wrong answer.
