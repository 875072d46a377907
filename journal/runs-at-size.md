# Runs at size

> A record of 0e65078e, which was [set aside](work-set-aside.md). Its figures are not of any release.

## Why is an idle generator late?

In [the first runs](first-runs-at-size.md) a generator that used one core of eight was 3 ms late, and on a quiet machine it is 0.5 ms late. Only those virtual machines can say why, and three are enough. Is it the generator, or the time that a host takes to wake an idle core?

It was both. Each cell is the p99 of lateness in ms against the echo server, on each of three machines of 8 cores.

| Idle cores | Scale 0.3 | Scale 1.5 | Most time lost to the host |
|---|---|---|---|
| Halt, as by default | 1.5, 8.6, 2.3 | 1.1, 9.0, 2.0 | 34% |
| Run a loop at the idle priority | 2.9, 2.3, 3.4 | 2.6, 2.8, 3.8 | 1% |
| Poll for 10 ms before they halt | 2.2, 4.2, 3.0 | 0.5, 0.3, 0.4 | 1% |

**What looked like other tenants' use was mostly the wait to be woken.** A core that halts goes to the back of its host's queue. Linux's `haltpoll` driver can poll instead, with `guest_halt_poll_ns`, and all later runs set that on every machine. The idle loop was my first guess, and was worse, probably because a woken thread waits out the loop's tick of 4 ms.

**The lighter load was the later one, and that was our fault.** Each of the generator's pacers slept in the kernel, and so did the watcher of each node. Such a goroutine keeps its processor until the runtime's monitor takes it back, up to 10 ms later, and a light load has only six processors. Now one pacer serves all streams, and nothing else sleeps so.

## Is scale 10 worse than in the last release?

280435f once carried it, and this release failed, on other machines. It takes 60 cores. So run both in turn on the same 15 machines, with five generators, and profile it for those who are working on the cost.

**A machine of eight cores cannot use eight.** With polling, the generator was still 4 to 5 ms late, and so was a C program that only slept, even at a real-time priority. Busy machines lost 4 to 5% of their time, and quiet ones none. That fits a host that counts its own work for the machine against the machine's eight cores, and pauses it. So all later runs have seven cores on line. Each row is one run of the whole peak at 91359c8.

| Cores | Median; p99 | Query p99 | Lateness, p99 |
|---|---|---|---|
| 8 | 55.6; 85, and 55.5; 82 for ordinary flights | 58, 62 | 4.4, 4.3 |
| 7 | 50.3; 65 | 47 | 0.3 |

That was the first run on separate machines that was not void. A fresh page of memory costs these machines 3 ms a megabyte, so a heap that grows is costly there too.

| Scale 10, `--bare` | Median; p99 | Query p99 | Cores | MB |
|---|---|---|---|---|
| 91359c8 on 8 cores, profiled, void | 79; 241 | 179 | 47.8 | 1,827 |
| 91359c8 on 7, void | 70; 436 | 591 | 48.0 | 2,094 |
| 280435f on 7 | 85; 197 | 124 | 50.0 | 1,833 |

So the earlier collapse was the machines', but our tail was worse than the last release's. The collector ran every 2.7 s, and marked for 200 to 700 ms.

## The whole peak collapsed at scale 6

With its drones and 2,400 operators, 429,000 requests failed. No answer was wrong. There were three causes beside the cost of streams.

1. The run spanned the turn of a minute, and [history](history-at-size.md) took a quarter of each node.
2. Queries waited 400 to 700 ms for admission at nodes with idle cores.
3. Two generators fell into a storm of handshakes. A longer wait needs more connections, and one machine made those of 480 operators. A node drops connections that have shown no credential for a second, if there are many. At each such failure the sender closed all of its idle connections, which was meant for a node that had restarted. `connect` and TLS took over half of those generators' time. Now it closes them once a second at most, and opens those that a wait of 150 ms needs before the run.

## Do the first gains carry the whole peak at scale 10?

Handles, shared matching, spreading and admission have each gained on one machine. Fifteen nodes and ten generators are the least that can say what then sets the tail.

No. These machines had older processors, and two lost 20 to 30% of their time in one run. Both runs of f8649aa were void, and no request failed or was answered wrongly.

| | Median; p99 | Query p99 | Cores | MB |
|---|---|---|---|---|
| Scale 10, `--bare` | 94; 759 | 2,279 | 60.2 | 2,306 |
| Scale 6, the whole peak | 165; 1,432 | 4,215 | 64.8 | 2,138 |

The tunnels take most of a core, so a node has under six, and machines were 65 to 90% busy. Clients kept sending to the two slow machines, whose providers had most of the tail. The profile also showed a new metric that counted hazards by reading the whole index at each scrape.

## Where does a nation stop?

It has only run at a sixteenth of its size, and it needs 45 nodes. Two providers share each of eight sites, which lie on a line, 10 ms of round trip apart.

At a58269e the pool carried it, and its largest provider did not. No answer was wrong. Thirteen providers had no failure, with p99s from 77 to 447 ms. The largest, with a third of the traffic on three nodes, was 85% busy and failed 96% of its requests. Its nodes fell 7,000 entries behind, and its generators were in a storm of handshakes again, so the first mend had not reached the cause. A mirror of the smallest provider took 2 cores, which is what every node repeats.

## Do 25 providers meet their target?

The simulation says so, but its work takes no time, and 75 nodes starve one machine. Give each provider one machine, for its three nodes and its generator.

Four runs of 66f5957, on new seeds, had medians of 52 to 55 ms. Their p99s were 66, 82, 104 and 96 for a clearance, and 51, 57, 62 and 68 for a query, on 39 to 41 cores. So one met the target. All were void, since the latest of 25 generators was 3 to 11 ms late, although all together were under 2. In the last three the generator had a higher priority than the nodes, which did not put it on time and may have slowed them.

## Where is the ceiling now, and what do 30 nodes add?

Each gain has been timed on one machine. What is left is the load that 15 and 30 nodes carry on the same machines, scale 20, and faults at a full load.

| Load | Nodes | Ordinary median | Clearance p99 | Its target | Query p99 | Cores in all | Most GB at a node |
|---|---|---|---|---|---|---|---|
| The whole peak | 15 | 51, 51, 52 | 65, 62, 87 | 60 | 46, 43, 51 | 13 | 0.6 |
| Scale 4 | 15 | 56 | 149 | | 81 | 38 | 1.3 |
| Scale 10 | 15 | 662* | 9,443* | 75 | 5% failed* | 63 | 3.5 |
| Scale 10, `--bare` | 15 | 60, 65, 65 | 102, 115, 114 | 75 | 86, 92, 88 | 47 to 49 | 2.0 |
| 280435f, in turn with that | 15 | 83, 97, 92 | 207, 394, 241 | | 114, 205, 126 | 50 to 53 | 1.9 |

Those are the runs of ef5f1ed, which took turns with 280435f, and of cd6fe7e. [The figures of v0.4.0](figures-of-v0.4.0.md#on-separate-machines) have the ones that were not taken again. These machines had the newer processors, and lost almost nothing to their hosts. At scale 10 the p99 is half of 280435f's, or less, on nearly the same cores. So the gain is in the tail, and not in the cost.

**Thirty nodes did not give 1.6 times.** Fifteen had a p99 of 149 ms at scale 4, and thirty had 292 at 6.4. A run at 5.2 was meant to find the ratio. One generator's machine then lost 37% of its time and fell 22 s behind, so 56,000 requests failed and the run says nothing. The estimate from profiles is [1.35 to 1.4](spreading.md#views-were-not-built).

**Scale 20 ran for the first time,** with `--bare`, and no request failed. Writes queued for seconds. In the slow requests that were logged, most of the wait was for admission and for the leader, and little for a disk. Nodes took 4.4 cores each, of under six. We did not find out whether the leader was short of time or held lanes back.

**The next designs,** in the order of their share of a node's time:

1. Every node repeats 1.6 to 2 cores of work at scale 6: judging, the hash, snapshots, history and the book. A view that takes finished changes from a sibling would not.
2. A plain query costs a read and a write of its own on a connection of its own, and a longer wait needs more connections. One connection for many calls would end both that and the handshakes.
3. Events grow with the square of the scale, since subscriptions and writes share the same ground. At scale 10 streams fall behind.

## Does the nation's largest provider still collapse?

[The cause](goodput.md) was found and mended on one node of one core. Run it again as before, then at half the size, and kill the leader's provider there.

It no longer collapses, and it is still too small. A quarter of its plans and queries failed, where 96% had, and only 24 of those were writes. [The page on v0.4.0](figures-of-v0.4.0.md#on-separate-machines) has the figures. Half a nation was carried with no failure, in a run that was not void. The target gives every provider three nodes, although one has a third of the traffic and another a fiftieth. `init test-pool` cannot lay out unequal providers, so the obvious run, with more nodes at the largest, was not made.

## What does the release do at size?

The last figures above are of builds that fed mirrors before the commit, which was then [reverted](three-reverted-changes.md). Does the release still beat 280435f at scale 10, where does its time go, and why do 25 providers miss 75 ms? Scale 10 takes 60 cores, so it needs the same 15 nodes and ten generators.

These are all the runs, in order, of c687ecf unless a row says otherwise. Each had a fresh pool and lasted 10 s. All 50 machines had older processors (EPYC family 25, model 1). "Late" is the p99 of the latest generator, and over 2 ms is void. "Lost" is the most time that any machine lost to its host. No answer was wrong.

| Load | Seed | Median; p99 | Query p99 | Cores | Late | Lost |
|---|---|---|---|---|---|---|
| The whole peak | 9101 | 53.0; 66.5 | 47.1 | 15.3 | under 2 | 1% |
| | 9102 | 51.9; 60.1 | 43.3 | 15.3 | under 2 | 2% |
| | 9103 | 51.8; 63.6 | 44.0 | 14.6 | under 2 | 2% |
| Scale 10, `--bare` | 9111 | 71.6; 296 | 183 | 53.9 | under 2 | 2% |
| That, 280435f | 9111 | Did not start | | | | |
| That, 280435f | 9112 | 123.3; 467 | 696 | 60.6 | under 2 | 1% |
| Scale 10, `--bare` | 9112 | 68.5; 148 | 144 | 54.4 | under 2 | 5% |
| Scale 4 | 9104 | 61.8; 107 | 78 | 42.4 | 6.1 | 15% |
| 25 providers, profiled | 9121 | 55.2; 79 | 56 | 44.1 | 3.6 | 8% |
| Scale 10, `--bare`; other machines from here on | 9113 | 75.4; 313 | 199 | 54.0 | under 2 | 6% |
| That, 280435f | 9113 | Did not start | | | | |
| Scale 10, `--bare` | 9114 | 71.8; 238 | 180 | 52.9 | 6.9 | 13% |
| That, 280435f | 9114 | Did not start | | | | |
| Scale 4 | 9105 | 70.6; 154 | 126 | 46.5 | 12.9 | 22% |
| Scale 10, profiled | 9115 | 2,818; 8% failed | 48% failed | | 10,636 | 6% |
| 25 providers | 9122 | 61.0; 86 | 65 | 51.2 | 4.2 | 7% |
| | 9123 | 61.7; 207 | 124 | 49.9 | 23.4 | 25% |

**The release beat 280435f in the only pair that finished.** The other three runs of 280435f ended with a 429, a 504 or a timeout, while the generators preloaded flights or made subscriptions. The first generator's 20,000 subscriptions took 26 to 33 s there, when they finished, and 2.7 to 3.6 s with the release.

**What the revert cost is still not known.** At scale 10 with `--bare` the p99 is 148 to 313, where ef5f1ed had 102 to 115. But 280435f is slower on these machines too: 467 on 61 cores, against 207 to 394 on 50 to 53. The run that would tell them apart is ef5f1ed in turn with the release, and it was not made. Nor were 30 nodes or a nation run again.

### The whole peak at scale 10

It collapsed: 980,751 requests failed, and streams had 1,886 resyncs. The nodes' machines were 78 to 91% busy, and the generators' 64 to 82%. The result gave 35.6 cores for the nodes, which fits neither that nor the profiles, so that count is not to be trusted in an overload. Of the wait in 1,945 slow requests that were logged, 71% was for admission and 22% for the pool.

| Share of the profile | The leader, 10 s at 4.2 cores | One of its mirrors, 5 s at 5.0 cores |
|---|---|---|
| Serving the API | 43% | 43% |
| Queries, within that | 10% | 5% |
| Event streams | under 5% | 15% |
| Preparing entries | 12% | 12% |
| Applying them | 7% | 11% |
| Agreement (`run.with`) | 12% | 6% |
| The collector's workers | 7% | 8% |

Some rows overlap. No one cost stands out, and the leader is no busier than its mirror, so the next designs above stand.

### Why 25 providers miss

The leader took 1.6 cores in its profile, another seat 1.2, and a mirror about 0.3. Machines were 34 to 52% busy in that run, so none was short of cores.

| Share of the profile | The leader | Another seat |
|---|---|---|
| Agreement (`run.with`) | 42% | 32% |
| `Core.Flush` | 23% | 14% |
| Checking signatures | 12% | 10% |
| Preparing entries | 11% | 14% |
| Serving the API | 13% | 18% |

**The worst tails were at machines that lost time to their hosts.** In the first run, the two that lost most, 7.6 and 2.2%, had ordinary p99s of 101 and 96, and the leader's own provider had 56. In the third, two lost 18 and 25%, and had 198 and 471. Their generators were 23 ms late, and the others about 2.

**The runs are void for two reasons.** In each, the latest generator was on the machine that lost most. But a generator that shares a machine with three nodes is also 1 to 3 ms late where almost nothing is lost, against 0.3 on a machine of its own. So this layout sits at the limit, and the next run should give generators their own machines.

**The hosts may not be all of it.** The median is 2 to 10 ms above that of five providers, and the leader spends 0.7 of a core in agreement. Our guess is that messages queue there. A CPU profile cannot show that, so take a trace of the leader before designing anything.
