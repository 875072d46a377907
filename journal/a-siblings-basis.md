# A write that states a sibling's basis

## The problem

At the peak, the slowest 1% of filings spent 8 ms on average waiting for the pool [beyond their own write](where-the-time-goes.md#the-peak-on-one-machine). About twenty places can take a read round on a filing's way, and the stages did not say which.

A build that noted the caller of each wait ran at scale 0.15. Of 3,880 filings, 32 took a read round, and all 32 took it in one place: the check of the basis that the client had stated. A client states the newest basis that it has heard from any node. If it heard that from the seat and then calls a mirror, the mirror may be a millisecond short of it. The mirror could not tell that from a basis of a branch that has been undone, so it asked the pool, and waited for the whole round.

At the peak that was 107 to 120 filings of 66,000, each 38 ms late. They are too few to set the p99 of ordinary flights. But a run has about 320 corridors, so a few of those set the p99 of the worst class.

## Options

| Option | Verdict |
|---|---|
| Propose at once, on the node's own lower basis | Unsafe. If the stated basis is of an undone branch, the node's position may be past the client's retry |
| Have clients keep a basis for each node | A mirror that is seldom called would have none, which costs a 425. Clients in use would gain nothing |
| Have the index wake those who wait for a position | It adds work to the ordered step, and a node that is far behind would wake thousands at each command. Not built |
| **Start the round, and go on as soon as the index has reached the basis** | Chosen. The request looks every 0.5 ms, and later at a quarter of its wait so far |

No promise is weaker. The request goes on exactly as one that had arrived a moment later, and its branch is still checked. A basis that the log has not reached is still refused only after the round.

## What it gained

These runs of `airpact bench peak --round-trip 30ms --duration 62s` took turns on a machine of 32 cores that ran nothing else, with new seeds. Both builds were 54bb78cb with a line of log for each filing, and differed only in this change. None was void, no request failed, and no answer was wrong.

| ms | Before | After |
|---|---|---|
| **Clearance p99, in the worst class** | 68.7, 62.0, 63.1 | **59.5, 58.2, 58.2** |
| An ordinary flight's p99 | 65.1, 58.6, 58.4 | 59.5, 58.1, 58.0 |
| Its p99.9 | 91.3, 91.3, 91.7 | 65.3, 63.5, 63.6 |
| Its median | 51.6, 51.4, 51.2 | 51.3, 51.3, 51.2 |
| `pool_rest` of the slowest 1% | 8.1, 7.7, 9.1 | 0.2, 0.3, 0.5 |
| Nodes' cores | 12.1, 12.0, 11.5 | 11.8, 12.0, 11.7 |
| Largest node, MB | 499, 507, 490 | 469, 509, 494 |

The p99 was under 60 ms in those three runs, but not in every run. The same build [ran three more times](idle-markers.md#at-the-peak-on-a-quiet-machine), and had 74.3, 59.98 and 59.3. In the first of those, the processors waited 79 s for their host. The median of 50, the 10 cores and the 400 MB were missed in all.

## What is left

**The tail has no one cause now.** Beside a typical filing, the slowest 1% spend 2.4 ms more on the book, 1.2 on the way to the leader and back, and 0.6 on the seats' disks. One in nine of them overlaps a collection at its own node, against one in 38 of all filings. Mirrors are still over-represented. In one run, a third of them fell in the three seconds before the turn of a minute. The 18th second of the load was among the worst in all six runs, and the cause was not found.

**Cores and memory had no cheap gain.** These profiles are of three single nodes at scale 1 with a fifth of the queries, on a busy machine. System calls took 18% of the time, allocation 6% and checking signatures 5%. No other function had 3%.

At the peak a node's live heap is 235 to 280 MB, and it collects at about 115 MB more. The program's own pages are 47 MB. In the profile, plans were 138 MB of a live 346, although the flights in force need about 55 by estimate. The rest is probably past versions, which the feed's ring, the verdicts on recent calls and the tombstones keep. Each of those serves a promise, and a smaller allowance of garbage would cost processor time and tail. So none was changed.
