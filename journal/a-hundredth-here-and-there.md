# A hundredth here and there

## The problem

At scale 10 on 15 machines a node took 4.3 cores and 3.4 GB, and [no part of its profile was over an eighth](where-the-time-goes.md). The next design is too large for this release. So the question was what local changes could save, with no change to a verdict, a price or a format.

The profiles of those machines, and of a nation on 45, were read line by line. "Share" below is what a part took there before its change. The gains were measured on one shared machine, at a load of 80 to 200 on 32 cores, where one build differs by a fifth between runs. No change has been measured by itself at size.

## Copying the heap stalled the node

Moving the heap to huge pages was 3% of the profile at scale 10 and in the nation, and 16% in a run that collapsed. That understates it. While the kernel copies a page, any thread that touches it or needs new memory stands still, and the index is read at random. At 0.13 cores, some page was being copied for an eighth of the time.

A page took 7 ms, which is far too long for 2 MB. **Most of that was the host supplying the new page on its first touch.** So the node now first takes a huge page outside its heap, and gives it back. The kernel hands out the page that was freed last, so the copy usually goes to memory that is ready.

| 150 pages, three runs each, in turns | The copy's mean, ms | Its p90 |
|---|---|---|
| As before | 7.3, 6.5, 7.2 | 9.1, 8.8, 8.9 |
| After touching a spare page | 2.4, 2.6, 2.3 | 6.1, 7.7, 3.5 |

The processor time is no less, since the host's work is only moved to where nobody waits for it. On a machine with no such host it costs about 0.1 ms a page. The effect on a pool's tail is not measured.

## What else changed

| Change | Share | By itself |
|---|---|---|
| Two boxes are tested with one branch, in place of up to four | 2% at scale 10, in streams | `BenchmarkStreams` at scale 10: looking up areas fell from 0.92 s to 0.60 |
| A reader asks ahead for a whole sheet, and for the entries of its next events | The same, and 0.7% | The same look-ups fell from 1.08 s to 0.92. With both, reading fell from 3.5 s to 2.5, in one pair of runs |
| What a query shows of an entry lies in two cache lines, and is asked for without a read | 0.9% at scale 10 | **No gain shown.** A query in `BenchmarkIndex` took 27.2 µs and then 27.5, but that encodes no answer |
| A scan of the table asks ahead for 32 rows, and a snapshot for its next entries | 2% at scale 10; 3% in a nation | In the small peak below, a snapshot took 0.35 s and then 0.27 |
| History asks ahead for the entries of a page | 5% of a nation, at the turn of a minute | A page of 150,000 flights took 3.0, 2.4 and 2.6 s, and then 2.2, 2.6 and 2.1 |
| What history carries beside a snapshot is packed by `klauspost/compress` | 2.5% of a nation, in 10 s that had a snapshot | 182 MB took 0.87 and 1.14 s, and then 0.54 and 0.47. The result is 4% smaller |
| A shared position is encoded by hand | 2% at a nation's largest provider | Encoding and decoding one fell from 2,760 ns to 240 |
| Holds that have not been released are looked at twice a second, and not 20 times | 3% at that provider, under a lock that filings need | In the small pools below, 0.29 s fell to 0.12, and 0.41 to 0.24 |
| A node that does not lead makes only the key of a timeline's step | 0.5% at scale 10, and 3% of allocation | **No gain shown.** In the small nation below the duty took 0.25 s and then 0.35, with the leaders' work |
| The mesh keeps its frames in pools by size | 110 to 230 MB at that provider | Not measured. A frame now has less than twice its message's room |

**A request for memory that waited for it.** `prefetch.Of(&e.Owner)` first reads `e`, to see that it is not nil. So the search stalled on the very line that it meant to ask for. `prefetch.Part` takes an offset.

**One pool of frames.** Each frame grew to the longest message that it had ever held. A provider's nodes queue thousands of positions of 200 bytes, and those probably lay in frames of about 100 kB.

## Small pools

The builds before and after ran side by side with one seed, once each, with every node profiled. The machine was starved, so all four runs are void, and each shed tens of thousands of requests or more. No answer was wrong. **They show no gain for a whole node,** which at these sizes is mostly making system calls.

| | Nodes' cores | Largest node, MB | Reading the feed, s | Positions' encoding, s |
|---|---|---|---|---|
| `nation --providers 2 --nodes 2 --scale 0.03` | 1.52, and then 1.58 | 453; 459 | 0.38; 0.32 | 0.51; 0.06 |
| `peak --providers 2 --nodes 1 --scale 3 --writes 1500 --queries 4000 --subscriptions 12000 --events notices` | 1.61; 1.59 | 957; 965 | 2.20; 1.74 | 0.54; 0.03 |

Going by the shares, the changes should save about 2% at scale 10, and 5% at a nation's largest provider.

## What failed

**Beginning each plan on a cache line.** An entry has 800 bytes, so the head of the plan behind it and each volume lie across two lines. Padding the entry to 832 halves the lines that a search asks for. In three pairs of runs side by side a query took 24.3, 26.6 and 25.4 µs without it, and 25.6, 22.3 and 25.3 with it, and the unchanged parts moved as much. The processor probably fetches lines in pairs anyway. It was dropped, since it costs memory.

**A small nation is no model of a large one.** At 3% of its size on six nodes, a quarter of the profile is system calls for nearly empty batches, and history and snapshots hardly show.

## What the memory is

These are live heaps, in MB, from one node's profile each.

| | Scale 10, lightly loaded | The whole peak at scale 10 | A nation's largest provider |
|---|---|---|---|
| Flights with their plans | 620 | 920 | 810 |
| The spatial index's pages | 226 | 185 | 270 |
| Later versions of entries, and drones' places | 0 | 153 | 220 |
| History's coarse holdings | 0 | 0 | 90 |
| The mesh's frames | 6 | Under 9 | 228 |
| Tracks that wait to be cut | 0 | None yet | 59 |
| All | 1,070 | 1,820 | 2,320 |
| Resident at most | | 3,245 | 5,169 |

The second column has 300 MB more of flights than the first. Those are probably replaced versions, which the feed's ring, history, timelines and a snapshot all keep for some seconds. A busy node then allows garbage of half its live heap. The rest was not traced. Snapshots and pages of history need buffers that a profile at another moment misses.

**The collector's settings stay.** Marking, barriers and sweeping are about 7% at scale 10. Twice the garbage would save about 3% and add 0.9 GB, and half of it would cost 7% to save 0.45. Neither meets a target. 1.6 GB needs a smaller flight: 368 of an entry's 800 bytes are for a drone in the air, and are zero in nine entries of ten.

**Tracks** cost 1.2% at the largest provider to take in. Their share of its book's compactions, which are 6%, is not known.

## What is left

| Part | Share | A possible cure |
|---|---|---|
| The book's snapshot reads each key that changed meanwhile with an iterator, which uses no filter | 2.4% at a nation's largest provider | A point read |
| Moving a flight's alarm in its tree, in the ordered step | 1.5% of a nation | A wheel of seconds |
| Finding each seat by name to count a quorum | 1.2% of a nation | Keep the seats in a list |
| A plan's corners are worked out to check it, and again for its area | 1% at scale 10 | Work out the area while checking |
| A call's state is a new kilobyte | 7% of allocation at scale 10 | Use it again, which is easy to get wrong |
