# Where the time goes at size

## The questions

The whole peak at scale 10 needs about 60 cores for its nodes and 30 for its generators, so one machine of 32 cannot run it. Fifteen nodes and ten generators are the fewest that can say:

1. After the four redesigns of a node, is the whole peak carried at scale 10? If not, what is the ceiling?
2. How does the wait of a typical filing, and of the slowest hundredth, divide into stages? How far is each from its limit?
3. Are the machines computing, sending, on disk or waiting, and why are the slowest nodes slowest?

A nation has never been run with nodes shared out by providers' sizes. It needs 45 machines and 17 generators. Does the largest provider keep up on 14 nodes, and what sets the tail when providers are 10 to 70 ms apart?

## Method

Each node had a virtual machine of 8 cores (AMD EPYC, family 26), with seven on line and polling before they halt, [as before](runs-at-size.md#why-is-an-idle-generator-late). Traffic goes through tunnels on the machines' own cores, so machines of one site are 2 ms apart. The peak had five sites 30 ms apart, and the nation eight on a line, 10 ms apart. Each column is one run on a fresh pool with a new seed, and every answer was checked. None was wrong.

- **Waits** are the generator's, from the due time to the final answer.
- **Stages** are the nodes' own, for each try of a filing or a change. They are the means of the middle tenth and of the slowest hundredth, as `airpact bench` prints them.
- **Machines' time** is from the kernel's counters, read each second. Nearly all of the kernel's time is sending and receiving.
- All runs but scale 1 were being profiled. From scale 6 up, and in the nation, streams carried binary notices.

**The limit** of a clearance is the trips that it cannot do without. A follower's command goes to the leader, the leader's append to the seats, and their acknowledgements back to the follower: three times 15 ms. The client's own trip adds 2 ms, the credential's round 2, and a sync about 0.5. That is 49.5 ms for a change. A new flight first saves its name, which takes about 3 more, so the limit of the p99 is **52.5 ms**. A query's is 32. In the nation a central leader is up to 40 ms from a provider, and eleven of fifteen seats must answer, so the limit there is about 65 ms.

**The limit of load** follows from the floors of each kind of request: 16 µs for a write at every node and 70 at its own, 65 for a query, 46 for a report and 2.5 for an event. At scale 10 that is 1.6 cores at each of 15 nodes, so these machines could carry about scale 30.

## The first table

The build is ba9a9695, and 00b31e18 with a gentler launch of drones for the nation. Times are in ms.

| | Scale 1 | Scale 3 | Scale 6 | Scale 10 | Nation |
|---|---|---|---|---|---|
| Length of the run, s | 62 | 30 | 30 | 30 | 30 |
| The latest generator's p99; over 2 is void | 0.7 | 4.6 | 0.9 | 9.9 | 3,965 |
| **Clearance: typical** | 52.2 | 56.1 | 65.9 | 993 | 910 |
| **Clearance: p99** | 69.8 | 79.6 | 224 | 13% failed | 18% failed |
| The p99 over its limit | 1.3 | 1.5 | 4.3 | | |
| Query: typical; p99 | 36; 48 | 40; 57 | 47; 205 | 435; 14% failed | 85; 5% failed |
| **Stages: typical; slowest 1%** | | | | | |
| Admission | 0; 0 | 0; 0 | 0; 110 | 200; 2,483 | 96; 773 |
| The book | 2.8; 19 | 3.3; 18 | 6.8; 56 | 31; 31 | 25; 28 |
| To the leader and back | 31; 35 | 30; 36 | 31; 41 | 234; 455 | 232; 582 |
| Until enough seats have saved it | 16; 18 | 17; 16 | 19; 19 | 31; 13 | 21; 4 |
| Applying | 0.3; 0.7 | 0.6; 1.3 | 1.3; 34 | 22; 19 | 44; 22 |
| Other waits for the pool | 0; 0 | 0; 1 | 0; 5 | 0; 117 | 4; 2,522 |
| Computing | 0.4; 0.8 | 0.4; 0.8 | 0.4; 8 | 4; 6 | 1; 2 |
| **A node's slowest 1%: at half of the nodes; at 90%; at the last** | 61; 96; 102 | 71; 82; 86 | 161; 461; 523 | 3,158; 3,676; 3,690 | 2,827; 3,983; 4,066 |
| **A node's machine, % of its time** | | | | | |
| Computing | 9 | 23 | 35 | 54 | 42 |
| Sending and receiving, in the kernel | 9 | 18 | 23 | 24 | 20 |
| Idle, waiting for the disk | 2 | 2 | 3 | 3 | 2 |
| Lost to its host | 0 | 0 | 0 | 0 | 1 |
| Idle, waiting for requests or peers | 80 | 57 | 39 | 19 | 35 |
| Some thread waited for a core | 4 | 13 | 27 | 40 | 28 |
| Cores of the tunnel, within those | 0.3 | 0.5 | 0.7 | 0.7 | 0.6 |
| A node sends; writes to disk, MB a second | 9; 7 | 37; 22 | 39; 37 | 56; 45 | 18; 50 |
| Cores of a mean node; its least | 0.8; 0.16 | 1.9; 0.5 | 2.9; 1.0 | 4.2; 1.6 | 2.7 or more |
| The largest node, MB | 537 | 858 | 1,784 | 2,622 | 3,227 |

The nation's cores are too low, since its busiest nodes missed some readings.

## Why the last were last

**Up to scale 3 the tail is a wait for the provider's own book.** Machines are idle, and the pool's stages are within 7 ms of their limit. The slowest hundredth waits for three rounds of the book in a row, so the cure is in how nodes coordinate: [a hold beside the draft](rounds-in-series.md#a-hold-beside-the-draft).

**At scale 6 the last two nodes were on slower machines.** Every node applies the same entries, and those two took 7.3 s of processor for that where seven others took 3.1 to 5.8. Both belonged to one provider, so its clients had nowhere to go. At the other nodes the tail comes in bursts of a second, in which filings and queries wait for admission and for applying, although the machine is two fifths idle on average.

**At scale 10 no node is last.** All queue for admission at 4.2 cores, with a fifth of the machine idle. The profile at scale 6 is flat: serving 34%, preparing 13%, agreement and its messages 12%, applying 9%, and the collector and allocation 12%.

**In the nation the large providers were last, by waiting for the leader.** Providers with 2% of the traffic had a typical filing of 60 to 110 ms at their nodes, and the largest had 2,000. The leader's lock was held for about three fifths of the time, and nearly a third of that was for checking signatures, which it does only once the log has held many batches that apply nothing. At every node, history took 7 to 9% of the profile, the collector 12 to 14%, and snapshots 4 to 5%. The run began at the turn of a minute, just after 100,000 drones had been launched, and its median had fallen to 115 ms by its end.

A first try at the nation never began. Each generator launched its drones 500 at a time, and the smallest provider, on one machine that lost 7% of its time, left a filing unanswered for 10 s. Each now launches in proportion to its fleet.

## Do the cures carry scale 10, and does it outlast faults?

Admission, the collector, the search, history, the hold and the leader's lanes have each been changed since the first table, and each was measured on a small pool. The same 25 machines must say what they gain together. And no pool under such a load has yet lost a zone, a provider, its power or a disk.

The build is 89e3d7f1, on another set of such machines. Scale 10 is one run of 30 s, which was void (7.1 ms) and profiled. No answer was wrong.

| Scale 10 | Before | After |
|---|---|---|
| Requests that failed, of 7.2 million | 956,000 | 85,000, nearly all queries |
| Clearance: typical; p99; the limit is 52.5 | 993; 13% failed | 265; 5,425 |
| Admission: typical; slowest 1% | 200; 2,483 | 63; 1,973 |
| The book | 31; 31 | 38; 37 |
| To the leader and back | 234; 455 | 76; 78 |
| Until enough seats have saved it | 31; 13 | 32; 21 |
| Applying | 22; 19 | 27; 91 |
| A node's slowest 1%: at half of the nodes; at 90%; at the last | 3,158; 3,676; 3,690 | 2,033; 2,794; 2,883 |
| Computing; in the kernel; idle for the disk; otherwise idle, % | 54; 24; 3; 19 | 54; 27; 3; 16 |
| Cores of a mean node; its least is 1.6 | 4.2 | 4.3 |
| The largest node, MB | 2,622 | 3,429 |

**Scale 10 is still not carried, and the machines are now busy.** A node has about 4.3 cores of its machine's seven before requests queue, since the tunnel and the kernel's other work take 1.4, and the load comes in bursts. So each node must be given less to do. The last nodes were seats, which also check signatures and sync.

| What stands in the way | Share of all nodes' profiles |
|---|---|
| Serving, in all | 42% |
| Within that: answering queries; streams; filings | 11%; 8%; 5% |
| System calls, nearly all for sockets | 13% |
| Preparing entries; applying them | 11%; 9% |
| The collector's workers; allocation | 5%; 5% |
| Agreement and its messages | 6% |
| Moving a heap that was still growing onto huge pages | 3% |

No part is over an eighth. The next design is [nodes that serve and never judge](views-and-more-logs.md), which would spare a mirror most of the 20% that preparing and applying take.

### Faults at scale 5

Each is one run with every answer checked, and none was wrong. Both were void, by 4.5 and 58 ms. Before its fault each had a typical write of 60 ms, and a p99 of 80 to 130 in each second.

| Fault | What happened |
|---|---|
| Every node of the leader's provider is killed | No request failed at the other providers. Their longest wait was 461 ms |
| A zone is cut off, with a node of every provider. Two of those are seats, and one leads. It then loses its power. After 23 s it returns, one node with an empty disk | No request failed. Two siblings had the seats within 2.3 s. Answers were `majority` until the zone returned. The nodes with disks served again 2 s after they started, and the empty one had its snapshot after 3.1 s. Seats were spread again 18 s later |

While the zone was away, ten nodes carried the load of fifteen, and the typical write took about 100 ms. Requests through the Go client had a p99 of 0.95 s over the run, and the longest took 5.7 s, so the target of 1 s is missed. **The generator's own sender did worse,** with waits of 2 to 6.8 s throughout. On one machine a frozen node's kernel still accepts connections, but a machine that has gone answers no dial, and the sender waited those out. It now cuts them off. That has not been run at size.

## Is the nation carried now?

Its first run collapsed at the leader's lanes, and at the turn of a minute. Both have been mended on small pools, and only the 62 machines can show whether that was all.

**No, and this run was worse.** It was of 5456797c, for 62 s after a warm-up of 15, and no answer was wrong. Three fifths of all plans failed.

It cannot be compared with the first. These machines had the older processors (family 25), and five nodes lost 18 to 30% of their time to their hosts. One generator fell into a storm of handshakes, and was 14 s late. Tracks were also new, and their cost at this size is not known.

Nodes' machines were about half idle, so they were waiting, and for the leader. The lead changed five times in 46 s: three times because a majority found the leader slow, and twice after seats had [accused it of censorship](shares.md#two-more-faults-after-a-second-run). The slowest 1% of filings waited 2.6 s for the pool, beyond any write that got a verdict.

So what stands in the way of a nation is the leader under overload: its one lock, its lanes, and elections that do not help. The next run should check the processors before it starts, take a trace of the leader, and step up from half a nation to find the ceiling.

## The peak on one machine

These runs took turns on a machine of 32 cores that ran nothing else, for 62 s each with `--round-trip 30ms` and new seeds. None was void, no request failed, and no answer was wrong. The later build also keeps tracks. "Host" is the seconds for which its processors waited for their host.

| Build | Clearance p99 | Query p99 | Nodes' cores | Largest node, MB | Host |
|---|---|---|---|---|---|
| 9cb0c391 | 72.3, 59.7, 60.9 | 51.0, 41.5, 42.1 | 13.3, 12.5, 12.6 | 501, 449, 486 | 45, 3, 7 |
| 603bc9e5 | 63.8, 63.3, 61.2 | 44.6, 43.0, 41.1 | 13.2, 13.2, 12.4 | 515, 509, 478 | 36, 37, 9 |

So the work on scale changed nothing that these runs can show at the peak, and the targets of 60 ms, 10 cores and 400 MB are missed. The slowest 1% of filings waited 8 ms on average for the pool beyond their own write. That fits about one in four of them taking a read round first. They were [those that stated a sibling's basis](a-siblings-basis.md).

## How much of a nation is carried, and what does its leader do?

Both runs of a nation began beyond the pool's ceiling, so they show a collapse and not its first cause. The same 62 machines must step up from half a nation, with a trace of the leader at each step. Forty-five nodes that each apply every write do not fit on fewer.

Each column is one run of 62 s, with the turn of a minute and the weather hold inside it. No answer was wrong, and the leader stayed. The first two are of 1b4735df, on EPYC family 26. The third is of 2ec32229, which has [the leader's wider window](the-leaders-window.md), on slower machines of family 25. So it cannot show that change's gain, except in the stage that it was meant for. Times are in ms, and the limit of a clearance is about 65.

| | 0.6 of a nation | A nation | A nation, later and on slower machines |
|---|---|---|---|
| The latest generator's p99; over 2 is void | 109 | 18 | 25 |
| Requests that failed, of 8 or 13 million | 0 | 265 reports | 36,168, all at the largest provider |
| **Clearance: typical; p99** | 60; 545, and 261 for ordinary flights | 76; 1,499 | 103; 3,045 |
| A report's p99; the hold is through in | 212; 2,155 | 1,083; 6,920 | 2,721; 10,687 |
| **Stages: typical; slowest 1%** | | | |
| Admission | 0; 7 | 0; 1,489 | 0; 960 |
| The book | 11; 99 | 13; 54 | 21; 174 |
| To the leader and back | 29; 52 | 37; 291 | 42; 52 |
| Until enough seats have saved it | 15; 22 | 16; 11 | 21; 11 |
| Applying | 2; 54 | 4; 143 | 8; 459 |
| Other waits for the pool | 0; 22 | 0; 100 | 0; 1,624 |
| **A node's slowest 1%: at half of the nodes; at 90%; at the last** | 162; 399; 939 | 994; 2,371; 2,796 | 830; 3,663; 4,086 |
| **Machines: computing; in the kernel; idle for the disk; lost to the host; otherwise idle, %** | 23; 16; 2; 2; 56 | 34; 20; 2; 1; 42 | 39; 21; 2; 3; 35 |
| Cores of a mean node; the largest node, MB | 1.9; 3,247 | 2.8; 5,349 | 3.2; 5,276 |

**So a nation no longer collapses, and its tail is ten times the target.** Two more runs tried a change that lost, and are [on its page](the-leaders-window.md).

**Why the last were last.** At 0.6 the last node's machine lost 24% of its time to its host. In the whole nation, the large providers first waited for the leader's window, and their admission queued behind that. With the wider window, the last are all 14 nodes of the largest provider, whose machines were 64 to 84% busy. Each of those applies the pool's whole log, and also its provider's whole book and every one of its 33,000 drones' positions. So a fifteenth node would take off only a small part. History took a whole core for seconds after the minute's turn, and in one trace a collection marked for over 1.3 s beside it.

The next design is to split a large provider's book and positions among its nodes, and then [nodes that serve and never judge](views-and-more-logs.md). Neither was built.

## What do 30 nodes carry, and does a lagging leader hold up the peak too?

Fifteen nodes are short of processors at scale 10. Thirty have never been run with this round's nodes, and they leave the one log as the limit. They need 30 machines and ten generators. The same machines can run 15 nodes, for the ratio, and say how much the leader's own lag costs everyone else.

Each column is one run of 20 s, on one set of machines of family 26, with events as notices. All were void, and no answer was wrong. "Before" is dc82cfa3, and "after" adds [the leader's wider window](the-leaders-window.md). The two runs of 30 nodes at scale 10 had the same seed. The limit is 52.5 ms, and 1.2 cores at each of 30 nodes.

| | Scale 7, 30 nodes, before | Scale 10, 30 nodes, before | Scale 10, 30 nodes, after | Scale 10, 15 nodes, after |
|---|---|---|---|---|
| The latest generator's p99 | 62 | 40 | 18 | 22 |
| Requests that failed, of 3.4 or 4.8 million | 0 | 50,193 | 0 | 40,077 |
| **Clearance: typical; p99** | 74; 383 | 1,836; 7% failed | 95; 562 | 192; 8,997 |
| Query: typical; p99 | 46; 432 | 86; 2,599 | 59; 453 | 79; 9,823 |
| **Stages: typical; slowest 1%** | | | | |
| Admission | 0; 1 | 179; 402 | 0; 98 | 22; 2,082 |
| The book | 16; 99 | 37; 32 | 20; 90 | 33; 48 |
| To the leader and back | 34; 40 | 886; 965 | 36; 174 | 75; 29 |
| Until enough seats have saved it | 18; 28 | 47; 29 | 22; 39 | 28; 22 |
| Applying | 2; 16 | 19; 9 | 3; 132 | 19; 22 |
| Other waits for the pool | 0; 1 | 71; 2,448 | 0; 18 | 0; 20 |
| **A node's slowest 1%: at half of the nodes; at 90%; at the last** | 165; 253; 278 | 3,761; 3,977; 3,988 | 431; 932; 1,023 | 1,414; 3,118; 3,193 |
| **Machines: computing; in the kernel; idle for the disk; lost to the host; otherwise idle, %** | 27; 18; 2; 2; 52 | 34; 19; 2; 2; 44 | 37; 21; 2; 1; 38 | 46; 25; 3; 1; 25 |
| Cores of a mean node; the largest node, MB | 2.3; 2,368 | 2.9; 3,232 | 3.1; 3,430 | 3.8; 3,588 |

**Thirty nodes now carry the whole peak at scale 10, with no failure.** Before, they waited with idle machines, so the cure was in how they coordinate. Fifteen still do not: their machines are busy, and the last nodes were the leader's siblings, which take its callers. Fifteen had a p99 of 224 ms at scale 6, and thirty 383 at scale 7, on other machines. So no ratio at an equal p99 is shown. At an equal use of a node's cores it is about 1.5.

**Below the ceiling, the tail is the book's.** At scale 7 the slowest filings waited 99 ms for it. A write waits for all three holders, until one is dropped after 100 ms, so any holder that its host or its collector slows will slow the provider. That is by reading, and was not traced. In a book of over three nodes, the others also pay one more hop each way: their typical wait for it was about twice a holder's.

**Scale 20 was not run.** At 10 the leader's machine was 71% busy and already set a third of the slowest filings' wait, and ten generators were half busy.

### A generator that drowned in handshakes

The first try at 30 nodes had machines of family 25, and 70% of its requests failed while the nodes were half idle. The generators were 56 s late. In a profile of one, 52% was TLS handshakes, and it was opening some thousands of connections a second. By reading, a starved generator's handshakes last so long that nodes drop them, and it then makes them again. Now at most four are under way with a node, for each pool of connections, and the wait for a turn counts in the request's time. No run of the peak has drowned since, but none was on those machines. In one later run of the nation a generator was still starved, and we have no profile of that.

### JSON, and a lost zone

Fifteen nodes at scale 5, after the change, with every answer checked and none wrong. Both runs were void.

| Run | What happened |
|---|---|
| Events in JSON, 30 s | No request failed: 75 ms at the median, and a p99 of 638. But mirrors sent 240 to 360 MB a second, streams had 849 resyncs, and delivery had a p99 of 3.9 s. So JSON does not carry scale 5. Scale 3 is the largest at which full events were carried, in the compact form |
| A zone with the leader and a second seat is cut off, in the last 9 s of 45 | No request failed. The others had a leader within half a second, and siblings had the seats within 2.3 s. The longest write took 1,955 ms and the longest query 3,170. The generator's own sender no longer waits out its dials. Earlier in that run a host took up to three quarters of one generator's time, and its requests waited 6 s |

## Do 25 providers meet their target now?

No run has had 25 providers since the redesigns, and their 75 nodes starve one machine. Each provider gets one machine for its three nodes and its generator, [as before](runs-at-size.md#why-25-providers-miss), since only eight sites can have round trips of their own.

**No.** These three runs of 2ec32229 lasted 62 s each, on machines of family 25. No request failed and no answer was wrong. All were void.

| | First | Second | Third |
|---|---|---|---|
| Clearance: typical; p99. The limit is about 50, and the target 75 | 54; 119 | 58; 110 | 56; 241 |
| Query p99; the target is 55 | 94 | 83 | 201 |
| The slowest 1% at their nodes: leader; book; applying | 72; 43; 24 | 77; 32; 23 | 146; 115; 163 |
| Machines: computing; in the kernel; idle for the disk; otherwise idle, % | 22; 19; 2; 54 | 23; 20; 2; 54 | 22; 19; 2; 52 |
| The most that one machine lost to its host, % | 19 | 15 | 35 |
| The latest generator's p99 | 13 | 11 | 26 |

The typical filing is near its limit, and the tail rose and fell with what the hosts took. No trace was taken, so the leader's own part in it is still not known.
