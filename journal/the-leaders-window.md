# How far ahead the leader prepares

> In force.

## The problem, and how we knew

The leader lets a provider's batches into the log only while at most 128 of its commands wait to be prepared, since preparing shows what they cost ([shares](shares.md)). And a node prepared no entry that lay more than 1 MiB beyond what it had applied, since such work goes stale and is done again in the ordered step. Each rule was sound alone. Together they made a window, like TCP's: the whole log could have 1 MiB between the leader's append and its apply.

Two runs [on separate machines](where-the-time-goes.md) showed it, in the stage that counts a filing's trip to the leader and back.

- **In the nation,** the slowest filings of the six largest providers spent 430 to 700 ms there, on nodes that were half idle. Those of the small providers, which never have 128 commands waiting, spent 20 to 130. The leader's log showed its machine about 240 ms behind every 7 or 8 s, which fits its garbage collections.
- **At scale 10 on 30 nodes,** the *typical* filing spent 886 ms there, while machines were 30 to 58% idle.

By estimate the log takes 12 MB a second at scale 10, so 1 MiB lasts under 90 ms. The round trip to the seats alone took 40 to 55 of those. With any lag in applying, the window was full, and it then stayed full.

## The options

| The leader prepares ahead by | Simulated | On separate machines | |
|---|---|---|---|
| 1 MiB beyond what it has applied | A pause of 600 ms costs others 467 ms. At 16 MB a second and a round trip of 100 ms, they wait 566 | Scale 10 on 30 nodes: 50,193 requests failed, and the median was 1,836 ms. The nation: p99 1,499 | Before |
| 8 MiB | The pause costs others nothing: 56 ms | The nation: p99 4,717 and 3,223 | Lost. It is commit e9c6abd7 |
| **1 MiB, and up to 3 MiB more that are still on their way to the seats** | The longest wait is 169 ms, of which 150 are the network's | Scale 10 on 30 nodes: none failed, the median was 95 ms and the p99 562 | Chosen |
| No wait for entries that it has not prepared | | | Not built. A liar could put the leader 1 MiB behind with one command, and then flood it at its old price |

The two runs at scale 10 had the same seed, the same machines and the same first leader. They are one run each, of 20 s, and both were void.

**The first guess was the wrong one.** From the nation alone it seemed that the leader's collections should be kept from everyone else, so I gave it a second of room. In its first run that worked: at five of the six large providers the trip of the slowest filings fell to 20 to 120 ms. But a generator of the sixth was starved, so the totals were worse. In the second run two leaders in turn were providers of one node, which have no sibling to take their calls. Each fell a second behind and stayed there, for 35 s in one case, and others then waited 1.2 s for it. That is what the limit of 1 MiB is for: work done far ahead is stale, so a backlog slows the very step that must clear it. We did not profile that step, so staleness is the likely cause and not a proved one.

The chosen rule keeps the brake on a leader whose *machine* lags. It only stops counting the network as lag. It applies where a leader has lanes, so the simulation's schedules keep their paths. `TestALongRoundTripDoesNotBoundWhatTheLogCarries` pins it.

## What it costs, and what is left

A leader may hold up to 3 MiB more of prepared entries. At the peak the window was never near full, so nothing changes there.

A leader's garbage collection still reaches other providers, once it has put the leader 1 MiB behind. A collection of a nation's heap marked for over a second in one trace, and everything else on that node took about 1.7 times as long meanwhile. The next design would price a batch with no need for the leader's own index to be current, or let the lead pass to a node that serves no callers.
