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

**What is left** is seats' collections, and stalls of about a second in which a provider's nodes sit idle. Those match the tunnel's drops and TCP's timeouts, which the kernel counted in thousands. Compressing answers would empty the tunnel, but at an estimated half a core a node, and was not built. Nor was an index that the collector can skip: it marks about 3 million objects.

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
