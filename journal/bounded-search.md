# Bounding what one command costs every node

## The problem

One valid request could stop all five providers for 12 to 17 s: 4,000 thin layers beside a pad with 10,000 bookings, activated. Screening by the proposer covered some commits and no activations or standard writes, and a dishonest node could skip it. [An earlier entry](ordered-step.md) held that near misses cannot be counted by a replicated rule.

All figures here are from one 32-core machine at a load average of 50 to 90, so only ratios within a pair mean much.

## First, a cheaper search

Volumes of one plan with the same outline are one *stack*, indexed and tested once (b9a8517). Large outlines are remembered by digest across plans. Two long borders skip whole runs of edges. A flight at priority 0 looks for its flags in a second, small index that holds no ordinary flights.

`BenchmarkCostliest`, 30 runs each, gives what a command holds a node up for, and what the proposer then spends alone.

| Plan | Held, ms | Alone, ms |
|---|---|---|
| 4,000 layers beside 10,000 slots | 4.9 | Not needed |
| 31 layers of 600 vertices beside 250 slots | 1.6 | Not needed |
| A metro-wide circle with a 23-hour window, over 20,000 flights | 4.6 | 30 |
| One pad slot beside 32,000 layers, each with its own outline | 2.4 | 11 |

4,000 layers with their own outlines, beside 10,000 slots, took 14.8 s alone in one run. Such a request meets its deadline, at its own node.

## Counting the same at every replica

Near misses can be counted after all, if the count is defined by the plans and not by the pages that hold them: items under a cell's keys for the time sought, items that meet a run's bounds, candidates, and the steps of each exact test. The first of these matters. Without it, 400,000 items above and below a plan are scanned for each of its runs, and no candidate is ever paid for.

The harder part was timing. Prepare runs against a sky that is changing, so its count differs between nodes. Keeping that count exact would have meant attributing each scanned item to its plan. Instead it is only an upper bound, and is trusted only if it is within the command's free work. Otherwise the ordered step counts again from nothing. Ordinary commands never do.

## The two designs

| Design | Bound | What goes wrong |
|---|---|---|
| A cap and a budget, which refuse (e0dbcc1; removed in 78248b8) | Holds | The last row above is an ordinary flight, and gets 400 because of its neighbours. So do the metro-wide emergency of `TestCrowd`, and any flight of more than the free work whose provider's budget another operator has drained |
| Out of line alone (on paper) | None | Something must say which commands are costly. If the proposer does, it can lie. If a plan's size does, a small plan among awkward ones is missed, and corridors pay two more rounds |
| The meter picks the lane (78248b8) | Holds | A costly plan that is cleared takes four rounds, and twice its survey's time |

The first and third were compared by the verdicts of those tests. They hold a node up for the same time, by construction.

A ticket first became usable after a wait in proportion to its work. That needed the background survey to be metered exactly too, and pool time moves in steps of up to 250 ms. Votes need neither: a survey's result is the same everywhere, so only its readiness goes through the log.

## What it cost

`BenchmarkIndex`, old and new side by side, in µs a write. The new build also has other changes of the same days.

| Traffic | Prepare | Apply |
|---|---|---|
| Peak, old | 22, 17 | 16, 12 |
| Peak, new | 24, 23 | 12, 11 |
| A rush of 600, old | 9 | 85 |
| A rush of 600, new | 12 | 221 |

The rush is a real loss. [Timetables](hub-windows.md#a-rush) made a sweep's cost depend on what a node happened to remember, so they had to go. Remembering pairs of outlines in their place did nothing, because most tests were of other flights' lanes, which all differ. A flat test for outlines that plainly overlap, and cutting by those first, took the exact tests out of the profile. What is left is mostly listing the earlier slots.

The first prices were for a warm cache: a metro-wide window that had spent 3 ms on paper took 16. Cells and candidates now cost 100 units, not 40.

## What is left

- Decoding, closed regions and free work were not metered at first. [Tolls](tolls.md) took them up.
- A standard key that is too costly to check against the probe needs only what the plan overlaps.

## The prices and tickets, as released

| Work | Limit |
|---|---|
| Free with each commit or activation | 0.15 ms. A commit adds 0.5 µs a volume and 0.1 µs a vertex |
| Drawn by one command from its provider's budget | 3 ms |
| A provider's budget | 60 ms a second, with 9 ms saved up. Priorities above 0 may overdraw by 9 ms |

A command that needs more is not refused. Its own node judges it alone, and answers at once if that is a refusal. If it is clear at a later delay, the node sends it again from that delay. Otherwise it takes a **ticket**:

1. Every node searches for the plan in the background, and compares it with each plan that arrives meanwhile. A provider's tickets use at most half a core.
2. Each seat says in the log when it has finished.
3. Once a majority has, the command is sent again and judged from those results. The verdict is exact for that place in the log.

Nothing waits for a ticket but its own request, which takes four rounds and twice the search's time. A provider may have 16 tickets, of 1 MiB in all, and each lasts 5 s. A search that cannot finish before the request's deadline gives 504, and changes nothing.
