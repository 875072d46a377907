# What holds a contested cell

## The problem

One run of `bench contested --round-trip 30ms` at 1b4735df gave the cell [a p99 of 4,131 ms](figures-of-the-release.md), where one at 0e65078e had [given 303](figures-of-0e65078e.md). The target is 75. The slowest filings waited 862 ms in admission, and about six of the 32 cores were idle. That looked like a limit that had become too tight.

**The limit is [each node's window](sharing-the-log.md), which closes because applying lags. Lifting it only moves the wait, so nothing was changed.** Nor is a regression shown: in runs of equal length, the two builds' ranges overlap.

## Wrong guesses

| Guess | Why not |
|---|---|
| An operator's [room in the log](shares.md), which is 6 ms of work | Only work beyond 40 µs a command counts. The mean was 10 µs, and the probe showed no such waits |
| The leader's pace for each provider | 2,300 commands a second at 10 µs and their bytes are about a thirtieth of a share. And that wait would count as `leader`, which was 36 to 59 ms for the slowest filings, against 41 to 46 for typical ones. Both these limits were in 0e65078e too |
| An operator's half of the places. One operator sends all of a provider's writes to the cell | With three processors that is 192 places, or 1,900 writes a second at each node if a write holds one for 100 ms. The busiest node took under 1,500. On a small pool with 128 places, 670 writes a second at each node and a round trip of 150 ms, nine writes of 21,265 waited for one, and the cell's p99 was 250 with a median of 235 |

## The runs

The stage `admission` adds up several limits, so [a probe](what-holds-a-contested-cell.patch) named the one that each write met. It can also hold the window open. These are runs of 10 s with new seeds, in turn, on one quiet machine of 32 cores. The probed build is dc82cfa3. Waits are in ms. No request failed and no answer was wrong. **Every run is void,** with the generator 5 to 6 ms late, and 21 to 32 at 0e65078e.

| | 0e65078e | dc82cfa3 | With the window open |
|---|---|---|---|
| The cell's median | 285, 151, 161 | 194, 272, 202 | 263, 348, 194 |
| The cell's p99 | 4,821, 800, 612 | 1,013, 2,244, 2,073 | 3,083, 6,007, 775 |
| Ordinary filings' median | 135, 130, 134 | 126, 136, 129 | 157, 161, 146 |
| Ordinary filings' p99 | 404, 411, 368 | 364, 397, 394 | 467, 630, 419 |
| Slowest filings at their node: in all | | 553, 699, 632 | 552, 748, 526 |
| Of that, `admission` | | 327, 511, 374 | 129, 179, 136 |
| Of that, `applying` and `book` | | 135, 104, 158 | 296, 382, 256 |
| Nodes' cores | 23.6, 23.3, 23.0 | 20.9, 20.4, 20.4 | 20.7, 20.0, 20.8 |
| Core-seconds that the host withheld | 4, 2, 9 | 1, 5, 2 | 8, 18, 4 |

Of about 150,000 ordinary writes in each run, set-up included, 31,000 to 41,000 waited for the window, for a mean of 81 to 101 ms. Another 3,000 to 5,500 waited for [their operator's narrowed share](bursts.md), and about 70,000 waits for a turn took 10 ms each.

A node takes about 630 ordinary writes a second, and each held its place for 103 ms, so it needs 65 places. The window halves once applying has a backlog of 20 ms. A typical filing waited 15 to 18 ms to be applied, so that happens often.

With the window open, the nodes used no more cores and the slowest filings took as long. The wait moved into the log and the book, where everyone shares it: ordinary filings were slower in each pair. The host withheld more in those runs, which may be part of that. The cell's median p99 is higher than at 0e65078e, as it would be if the window made the heavy writer wait in others' place, but three runs do not show that.

No profile was taken, so why applying lags is not known. Each node has three processors' worth of threads on a machine that is four fifths busy, and applies all 11,500 writes a second in order.

## Why 600 ms at a node is seconds in the result

The generator keeps 1,080 flights in the cell, and writes to each about every 150 ms. A write needs the token of the one before, so it waits for that inside the generator, and the wait counts. Once a write takes longer than 150 ms, each flight builds a queue. In the runs above, 35,000 to 39,000 writes waited so, for a mean of 181 to 332 ms.

A model of the generator alone, in which every write takes the same time and three plans in ten are refused, gives:

| Each write takes | 100 | 140 | 170 | 200 | 250 | 300 | 500 |
|---|---|---|---|---|---|---|---|
| The cell's p99 | 100 | 141 | 248 | 541 | 1,041 | 1,493 | 2,955 |

A typical filing took 140 to 166 ms at its node, which is just at that knee. So the cell's p99 swings widely with a small change, and one run says little. [One earlier build](overload-keeps-throughput.md#three-more-tries-at-the-contested-cell) gave 439 to 3,965. The 303 came from a run of 5 s.

## The storm

In one probed run of `bench storm`, also void, other operators' p99 was 689 ms during the hold and 151 after it. The hold was through in 10 s. The window was the limit there too: 33,000 writes waited for it, for a mean of 181 ms, and 21,000 requests got 429 and were sent again. That is its job for the hold's writes. The probe did not part other operators' waits from those, and did not time queries, so their miss is not explained.

The figure for "after" begins 3 s after the hold's last request was due. A hold that takes 10 to 12 s is still under way then, so that figure does not show a failure to recover.

## What is left

- Only cheaper writes, or more machines, can bring the cell near its target. Watch a typical filing's time at its node, which moves far less between runs than the cell's p99.
- Nobody has run either scenario on separate machines with the window.
