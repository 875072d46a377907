# Tolls: bounding a provider that skips its checks

## The problem

Searches were metered, but decoding was not, and a command that a rule refused early cost its provider nothing. A polygon of 20,000 corners takes 40 kB and about 16 ms to check. The cases `flood` (an operator, through an honest node) and `dishonest` (a node with no checks) were written first. On the old code they took others' p99 to 141 and 2,147 ms (one run of 5 s each, load average 37).

## Options

Only the last was built. The others were dropped on the argument given.

| Option | Why not |
|---|---|
| Price by bytes alone | A large outline costs 13 times as much for each byte as an ordinary flight |
| One account for everything | It must let through what a provider sends at scale 20 between two steps of pool time, so large outlines would get that much too |
| Count one search in 16 exactly, and charge 16 times that | A leader can choose which are counted, and honest traffic at a contested hub costs as much as the attack |
| The leader schedules providers by measured time, and seats depose one that does not | It is the only one that could make a flood of small commands harmless. It changes the protocol's core and its rule on censorship, and a liar has until it is deposed. [Shares](shares.md) later did this, by counted work |
| Seats report congestion in their clock readings, and the heaviest provider's share shrinks | It takes 250 ms to react, and a busy machine would throttle an honest provider |
| **Two accounts, charged before the costly parts are read** | |

Prepare runs before a command's place is known, so it cannot know whether the toll will be paid. Each node keeps a forecast, which only decides whether to read ahead. A wrong forecast costs time, and never a different verdict.

An honest node paces rare work with one place in line for each operator. Without that, a neighbour's outlines would drain the account, and its provider's other operators would race it for each refill.

## What was measured

Others' clearance p99 in ms, with five nodes and 10 s a run. Every answer to the other operators was checked.

| Machine | `flood` | `dishonest` | `dishonest-leader` |
|---|---|---|---|
| One pool, load average 16 to 21 | 19 | 390 | 211 |
| Three pools at once on 32 otherwise idle cores | 44, 52, 61 | 593, 668, 859 | 366, 668, 696 |
| One pool, load average 20 to 24 | 60 | 476 | 367 |

By the second, in the first `dishonest` run: the largest outlines gave 55 and 55 (from 2,147), 500 corners 8 and 19, the longest key 120 and 128, and small plans that use their free work 297 and 404 while the node waited for its share. Once it never waited, they gave 23 and 45.

So **a dishonest node still does worse than an honest one**. An honest node lets an operator have 64 commands for each processor in the log at once. A dishonest one sends its whole share, 7,500, after each step of pool time. The share cannot be much smaller while scale 20 must pass. Nor do tolls limit bytes: a refused key of 4 MiB is still sent, hashed and synced.

The other 18 cases, on three seeds, ran three pools at once for 5 s each. The worst clearance p99 was 35 (`routes`; 11 and 15 on its other seeds), then 26 (`dry-runs`; 12 and 21), and the rest were at most 22, against 9 to 13 with no neighbour. No emergency's p99 passed 25, and no request took over 3.1 s.

In two pairs of runs on a busy machine, the ordered step's median was 12.9 and 11.3 µs without tolls, and 14.0 and 12.6 with them. Prepare took 11 and 14 µs, against 16 and 16. The second figures include the benchmark's own clearing of tolls.

## Wrong guesses

- A subject's new limit refused the intent of `standard-layers`, and the case passed while testing nothing. It now lifts the limit, and fails if its intent is refused.
- `flood` got six 504s in one run. A plan whose only verdict was Costly, and which then found no turn, was told that its outcome was unknown. It now gets 429.
- The standard's tally looked bounded by the 20,000 subscriptions of a provider. With that many different wide areas, counting one change took 0.27 ms, so it would hold up writes from 3,700 a second. Different wide areas are now limited to 2,000. Small ones over one hub can still cost that much, for changes at that hub.
- `standard-layers` kept an envelope of 4,000 equal volumes, and now keeps one. Its command holds a node for about 3.5 ms to prepare and 2.7 to apply. Others' p99 was 29 before, and 16 and 24 after, with emergencies at 25, then 8 and 19, all on a busy machine. No quiet run has confirmed it.

## The accounts, as released

| Account | Pays for | A provider has |
|---|---|---|
| Usual | Every command: its bytes, its plans and their free work. A refusal for the toll is charged too | About 40,000 ordinary flights a second, with 0.3 s of them saved up. A standard intent counts double |
| Rare | Polygons of over 24 corners, at 0.8 µs a corner; keys, at 0.1 µs a token; and changes of the charter. A command with under 0.1 ms of these pays nothing here | 120 ms a second, with 16 ms saved up |

A node spreads its share of the rare account over time, and among its operators in turn. So in a provider of three nodes, each takes about five polygons of 10,000 corners a second. A request that would wait too long gets 429.
