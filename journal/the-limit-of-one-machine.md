# A weather hold and a contested cell: the machine's limit, or the design's?

## The problem

With 15 nodes on one machine, `bench storm` gives other operators a p99 of 400 to 1,000 ms, against a target of 250. `bench contested` gives them 650 to 1,000, against 105. In one trace the log's workers had waited three times as long for a processor as they ran. So the [window of writes](sharing-the-log.md) might be closing for want of scheduling, and not of work.

**Both targets are still missed with 15 nodes. The same loads on five nodes met them, in one run each.** Fifteen nodes fill the machine, and most of what looks like the ordered step's lag is then the kernel's queue.

## The same load on fewer nodes

These ran on one virtual machine of 32 cores, at a3e4f88c with `--round-trip 30ms` and new seeds. `contested` lasted 8 s and `storm` 12. [A probe](the-limit-of-one-machine.patch) traced three nodes for 4 s of each run. With `--nodes 1` a node takes three times the calls, and applies the same log. Waits are in ms. No request failed and no answer was wrong. The runs with 15 nodes are void, with the generator 4 to 6 ms late. Those with five are not.

| | `contested`, 15 nodes | 5 nodes | `storm`, 15 nodes | 5 nodes |
|---|---|---|---|---|
| Others' p99 | 563 | **69** | 663 | **83** |
| A query's median | 88 | 38 | 46 | 36 |
| The hold was through in | | | 9,715 | 2,068 |
| Cores of the nodes; the generator; the proxies | 20.3; 5.6; 1.4 | 14.0; 5.7; 1.0 | 19.1; 5.0; 1.5 | 10.8; 5.0; 1.1 |
| Idle, in those 4 s | 13% | 33% | 8% | 35% |
| Seconds that nodes' threads waited for the kernel, for each that they ran | 1.64 | 0.32 | 1.48 | 0.51 |
| Ms of each second in which an entry had waited over 20 ms | 230 | 1 | 228 | 4 |

For `contested`, others' p99 is that of the worst class of clearances. For `storm` it is of all their requests, until 3 s after the hold's last was due.

## What the ordered step was doing

These are ms in each second, at a node, while committed entries waited. A trace counts a thread that the kernel has set aside as running.

| | `contested`, 15 nodes | 5 nodes | `storm`, 15 nodes | 5 nodes |
|---|---|---|---|---|
| Applying | 303 | 236 | 225 | 176 |
| Preparing the next entry | 93 | 3 | 43 | 4 |
| Preempted by Go, in either | 57 | 2 | 83 | 6 |
| Asleep on the core's lock, or woken and with no processor yet | 43 | 15 | 101 | 26 |
| No worker had begun | 23 | 12 | 26 | 14 |

So Go's scheduling is a quarter to two fifths of the step's time on the full machine. [The core's inbox](the-cores-inbox.md) removed most of the fourth row. The waits that callers see did not move beyond the noise.

## The limit

**The design's.** The ordered step applied 11,500 writes a second in 236 ms of each, which is about 20 µs a write. One log could so carry about four times the contested cell.

**The machine's.** Threads waited in the kernel while an eighth of the cores were idle, and in 17 runs with 15 nodes, 16 were at least 12% idle. So the machine gives about 27.5 cores, and not 32. Our guess is that Linux stops looking for an idle core to wake a thread on at about that load, which we did not check. The generator and the proxies take 7, which leaves the nodes about 20.

Preparing and applying were 32% of the nodes' profile in `contested`. That is 0.43 cores at each node, or 38 µs a write, and 6.4 cores over 15. The ten further nodes also have their links, books and collections. So 15 nodes need all of those 20 cores, at a point where batches have already grown large, and any burst then queues. Five nodes need 14.

In the first 4 s of the hold, the 15 nodes took 20 to 22 cores. They carried about 4,400 of its writes a second, where it sends 7,500. On a quiet host it was through in 5.2 to 5.6 s, in four runs of five. So on this machine the hold must wait, and the only question is who waits with it.

## What was tried

| Change | Result with 15 nodes | Kept |
|---|---|---|
| [The core's inbox](the-cores-inbox.md) | The step's wait for the core falls by nine tenths | Yes |
| [Buffers for streams' chunks](stream-buffers.md) | 22 to 39% less garbage in a hold | Yes |
| [Spreading one operator's burst](spreading-a-burst.md) | 394 at best, and `contested` fails requests | No |
| Three times the garbage between collections, and 30 ms before a crew's list is scattered, with the inbox | `storm` 455, `contested` 494, and 150 MB more at a node | No |

These are all the runs with 15 nodes of the builds before and after, on two machines. † marks a run whose host withheld 12% or more, and ‡ one with 2% in its sampled seconds. All are void. No answer was wrong.

| | Before | With the inbox | With the inbox and the buffers |
|---|---|---|---|
| `storm`: others' p99 | 663, 381, 713‡ | 524 | 1,064†, 490 |
| The hold was through in | 9,715, 5,540, 10,635‡ | 5,191 | 11,829†, 5,643 |
| `contested`: others' p99 | 563, 841† | 491, 674‡ | 658 |
| Requests that failed | 0, 62† | 0, 0 | 0 |

The ranges overlap, so **no gain in either row is shown.**

## Wrong guesses

- **That the step lacks a core.** Entries wait for it about half of the time. For about half of its long lags Go was running it, so it was at work or its thread was waiting for the kernel. A thread of its own would need a privilege to go first there, and was not built.
- **That the window closes too readily.** In a hold it hardly closes at all: see [spreading](spreading-a-burst.md).
- **That collections are the cause.** They take 10 to 14% of the time, and hold a quarter to a half of the long lags. But making them a third as frequent changed little.

## What stands in the way

The profile is flat. In `contested`, serving requests is 33%, preparing 18% (signatures 5, searches 6), applying 14%, the cores with their sends 14%, and marking 4%. By estimate, 15 nodes would have to be about a quarter cheaper to leave this machine room. Nobody has run either load on separate machines, which is the case that users have.
