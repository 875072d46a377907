# The first runs at size, with drones

## The questions

Ten times the peak takes about 60 cores, so one machine of 32 cannot answer these.

1. Is the new generator on time at scale 10, with a machine of 8 cores for each provider?
2. What is the whole peak's wait when nodes share no cores and no disk? On one machine every such run was void.
3. How far does the pool go with its drones and operators, and what does the tail wait for there?

## Before the speed work

Fifteen nodes and five generators each had a virtual machine of 8 cores, in five sites 30 ms apart. Their traffic goes through tunnels on the machines' own cores. Other tenants took up to 12% of a machine's time at scale 1, and up to 42% at scale 4. Each row is one run, and no answer was wrong.

| Build, scale | Ordinary median; p99 | Query p99 | Report p99 | Nodes' cores | Worst generator's lateness, p99 |
|---|---|---|---|---|---|
| 7332657, 1 | 68; 115 | 60 | 111 | 16.8 | 3.3 |
| 577051b, 1 | 59; 89 | 44 | 92 | 14.3 | 2.7 |
| 577051b, 4 | 81; 235 | 156 | 146 | 39.2 | 11.5 |

All three are void, although a generator took only 1.1 of its 8 cores at scale 1, and 2.4 at scale 4. Scale 10 with `--bare` never began. Counting an operator's subscriptions was quadratic, and one provider's 20,000 timed out.

A cancellation waited 51 ms, with a p99 of 60, in the run in which a plan waited 59 and 89. So the plan's tail was in its provider's book, and not in the pool.

The real peak grows faster than its scale. Subscriptions and writes both multiply over the same ground, so subscriptions heard of 43,000 plans a second at scale 1, and of 324,000 at scale 4. With a stream for each operator, that was the largest part of all nodes' time at scale 4:

| Streams | Queries | Preparing entries | Applying them | The core | The collector | Filing |
|---|---|---|---|---|---|---|
| 15.6% | 10.3% | 9.1% | 8.6% | 8.9% | 6.6% | 4.1% |

## After the speed work and the witnesses

A second set of such machines was asked two more questions. Does scale 10 run now, and with what tail? And do real power cuts, which drop every write that was not synced, lose a flight or its details when a machine stays down afterwards?

**Power cuts lost nothing** (3d48b2b). Forty plain clients filed flights with details at all providers for 72 s. Machines started again 3 s after each cut. All 25,189 flights that had been cleared were then read back, with their tokens and details.

| The cut | No flight was cleared for |
|---|---|
| Everywhere, and one provider's first node stays down | 6.8 to 6.9 s |
| At one provider, whose first node stays down | 5.6 s there, and under 0.8 s elsewhere |
| Everywhere, and another's first node stays down for good | 6.7 to 6.8 s |

A first node starts as the seat, but we did not check that it still was. A first try proved nothing: the nodes' folders had been copied and not synced, so the cut emptied their keys.

**Scale 10 was not carried.** These machines were slower than the first set, as the same old build shows. Every run was void, and no answer was wrong.

| Build, load | Ordinary median; p99 | Query p99 | Nodes' cores | Worst generator's lateness, p99 |
|---|---|---|---|---|
| 7332657, scale 1 | 103; 208 | 108 | 22.3 | 3.3 |
| 3d48b2b, scale 1, before and after that | 69; 103, and 76; 132 | 80, 107 | 17.9, 18.9 | 4.5, 14.7 |
| 3d48b2b, scale 10, `--bare` | 2,011; 5,441 requests failed | 1,510 | 65.6 | 706 |

At scale 10 the first nodes' machines were only 10 to 19% idle, and other tenants took up to 39% of one. A node held up to 2.5 GB. The generators were late too, so that run does not tell pool from generator. 280435f once carried this load with a p99 of 400 to 729. It was not run beside this one, so a regression under overload is not ruled out.

Next time, run the last release on the same machines, replace machines that lose time to their hosts, and find why a generator on a nearly idle machine is 3 ms late.
