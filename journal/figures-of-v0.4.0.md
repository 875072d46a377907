# The figures of v0.4.0

> A record of v0.4.0, written in 0e65078e.

All are with the traffic of `--bare`, and waits are in milliseconds.

## On separate machines

Fifteen nodes and five load generators each had a virtual machine of 8 AMD EPYC cores, with a round trip of 30 ms between providers. Runs lasted 10 to 22 s. Other tenants shared the hosts, and could double a p99 from one run to the next. The builds are from 2eebf74 to 8edf6f8.

| At the peak | Certified median | Clearance p99 (target 60) | Query p99 (target 45) | Changing a subscription, p99 (target 60) |
|---|---|---|---|---|
| Go client | 54, 52, 53 | 73, 58, 60 | 55, 41, 44 | 67, 49, 53 |
| Plain client | 57, 53, 56 | 70, 68, 67 | 51, 46, 50 | 267, 264, 266 |
| Plain client, v0.3.0, in turn with those | 55, 50, 51 | 77, 62, 63 | 59, 54, 54 | 323, 310, 313 |

So the targets are met in some runs with the Go client, and missed with a plain one. The p99.9 was at most 81 (target 100). A plain client that changes one subscription twice in 10 s waits 250.

| What | Target | Measured | |
|---|---|---|---|
| Memory of a node, at the peak; at scale 10 | 400 MB; 1.6 GB | 341 to 353 MB; 1.44 to 1.46 GB | Met. No run was long enough to show that it stays flat |
| The leader's provider is killed: longest wait elsewhere | 400 | 303; plain 307 | Met, in one run of each |
| It freezes | 400 | 412; plain 406 | Missed. No request failed elsewhere in these four runs |
| 0.5% loss and 4 ms of jitter: clearance p99; query p99 | 70; 55 | 78; 56. Plain: 82; 62 | Missed, in one run of each, at 91181f1 |
| Scale 10, Go client: clearance p99 | 75 | 98, 110, 124 | Missed. The median is 61 to 67, and the nodes take 51 to 54 cores |
| Scale 10: events' delivery, p99 | No stream falls behind | 71, 86, 81; no resync | Met |
| Scale 15 | | p99 2,127, and 4 requests failed | It breaks there. The generators ran late too, in one run at eb9f7ee |
| 25 providers and 100 nodes on those 15 machines, in five sites, at 50,000 queries a second | p99 75, on 100 machines at 200,000 | 115, 101 | Not the target's test. The first run is of 496165f |

**Not measured:** scale 20, 30 nodes against 15, and scale 10 with a plain client, all of which need more machines. [The journal](separate-machines.md) has the profiles.

## On one machine

These are of 5d4dcbc, with 15 nodes and the generator on one virtual machine of 32 AMD EPYC cores, for 4 to 8 s. "30 ms" means that proxies add that round trip between providers. A run marked * lost over 30 s of processor time to other tenants, in it or in the runs next to it.

### Beside etcd and v0.3.0

These ran in turn, at the peak, with no added round trip. etcd does no airspace work: it is the price of agreement alone.

| | Nodes' cores | Ordinary clearance or put, p99 | Query or get, p99 |
|---|---|---|---|
| Go client | 9.4, 9.2, 8.8 | 14, 12, 12 | 11, 10, 10 |
| Go client, v0.3.0 | 12.7*, 13.6, 13.6 | 376*, 8, 9 | 1,282*, 12, 12 |
| etcd 3.7 | 9.7*, 10.0, 9.8 | 7*, 8, 7 | 10*, 10, 9 |
| Plain client | 14.4, 14.3, 13.2 | 13, 15, 11 | 12, 13, 12 |
| Plain client, v0.3.0 | 13.7*, 13.7, 13.6 | 24*, 9, 8 | 34*, 12, 12 |

The targets are half of etcd's cores with the Go client, three quarters with a plain one, and etcd's p99. All are missed. A clearance is slower than v0.3.0's here, since it waits for a fourth disk and for the leader's next append. With 30 ms, its median is 50.7, 50.5 and 50.4, against 49.7, 49.1 and 49.1.

### Busy sky, and faults

| What | Target | Measured | |
|---|---|---|---|
| Corridors as 5% of writes: ordinary p99 | Up 10% at most | Up 1, 2 and 14% | Met in two runs |
| One contested cell, at 10,000 writes a second | p99 25 | 575, 106, 84 | Missed. The nodes took 22 cores |
| [A hub of 24 pads](../docs/guides/hubs.md), 30 ms: median delay of a departure | 45 s | 39, 10, 18 s | Met |
| Clearance p99 of those flights | 60 | 73, 63, 64 | Missed |
| 10,000 subscriptions on one area, a stream each: delivery p99 | 100 | 92*, 91*, 93* | Met. The writers' p99 was 27*, 17* and 42*, which misses their 10% |
| Every node is restarted in turn, 30 ms, for 50 s: longest wait | 200 | 285*, 207*, 153* | Met in one run |

The next rows are from earlier builds of v0.4.0, on busy machines.

| What | Target | Measured | |
|---|---|---|---|
| 10,000 subscriptions on 100 streams: delivery p99 | 100 | 37 | Met, in one run |
| The leader's provider slows to a round trip of 160 ms | Usual waits in 5 s | 2 s | Met, in one run |
| A provider returns with no index, over 50 Mbit/s | Voting in 15 s; others' p99 up 10% | 6.5, 6.3 s; up 14, 5% | Met in one run of two |
| Restart with 2 million closed flights (`BenchmarkRestart` in `internal/rig/e2e`, files in memory) | 3 s, 500 MB | 2.3 s, 347 MB | Met, in one run |

### A bad neighbour

`airpact bench neighbours --nodes 1` runs one costly operator beside a fifth of the peak. The target is a p99 under 25 for everyone else. All these runs are marked *.

| Case | Others' clearance p99 | Emergency p99 | Most memory, MB |
|---|---|---|---|
| `none` | 6, 5, 6 | 7, 5, 6 | 164 |
| `layers`, `shapes`, `dry-runs`, `routes` and `repeats` | 11 at most | 20 at most | 328 |
| `standard-layers` | 21, 24 | 8, 20 | 239 |
| `wide-subscriptions` | **27, 32** | 23, 12 | 295 |
| `flood` | **43, 27** | 15, 23 | 522 |
| `dishonest` | **30**, 21 | 24, 9 | 307 |
| `dishonest-leader` | **32, 48** | **27, 25** | 301 |

Three runs of dea01f9 gave up to 59 for `flood`, 48 for `dishonest` and 186 for `dishonest-leader`. The other ten cases were last run before that build, and gave 22 at most.

Build with `CGO_ENABLED=0`, as releases are. With cgo, the book's store takes its memory from the C allocator, which keeps more of it.
