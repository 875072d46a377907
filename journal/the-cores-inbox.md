# An inbox in front of the core

## The problem

Every message, proposal, finished write and report of the ordered step took the core's one lock. [Traces of a full machine](the-limit-of-one-machine.md) showed two to four goroutines asleep on that lock at each node, on average. Go hands a contended lock to the goroutine that has waited longest, which must then wait for a processor while it holds the lock. The ordered step stood in that convoy after every few entries, and so did each peer's connection.

## Options

| Option | Verdict |
|---|---|
| Spin before sleeping, as admission does | Not built. A hold lasts tens of microseconds, and may include a signature |
| A goroutine for the core | Not built. A quiet node would wake it for every message |
| Only the step leaves its report for the lock's holder | Not built. Messages would still queue in the convoy |
| **Whoever finds the core busy leaves its event for the goroutine that is there** | Chosen: `replica/inbox.go` |

Events keep their order, and the core is still flushed after each. So the core, its models and every simulated schedule are untouched. The step, the writer, the timer and small messages do not wait at all. A proposal waits for its answer, but holds nothing meanwhile. Messages to one peer from several events now leave in one write.

Two bounds were added after the runs below. A goroutine reports at most 32 events after its own, since its caller and its messages wait meanwhile. And a peer's connection waits as it used to once 32 events are there, or for a message of over 64 KiB, so a rival cannot fill the memory.

## What it gained

One traced run each, of 15 nodes on 32 cores. Figures are ms in each second at a node.

| | `contested`, before | After | `storm`, before | After |
|---|---|---|---|---|
| The step was asleep on the core, or woken with no processor | 43 | 6 | 101 | 9 |
| All goroutines' sleep on the core | 2,060 | 42 | 4,253 | About 50 |
| Peers' readers were ready, with no processor | 1,203 | 1,019 | 2,884 | 1,497 |
| An entry had waited over 20 ms | 230 | 187 | 228 | 196 |
| Others' p99, ms | 563 | 491 | 663 | 524 |

The last row is within the spread of runs, so only the first two are shown to be gains. The step is still preempted for 45 to 70 ms in each second.

## What it costs

An event is now a closure on the heap. We ran two small pools at once on five cores, with `bench peak --providers 3 --nodes 2 --scale 0.06`. The first version took 1 to 5% more processor time in six pairs, where two copies of one build differed by 2%. Two pairs that ran one after the other, on a host whose speed varied, differed by 8 and 17%. The compiler had also moved a list of peers to the heap for each event, and a variable for each query. With the second of those mended, four pairs differed by -1 to 2%. The first was then mended too. Waits were alike throughout. The peak was not run at full size.

`TestCommittedEntriesAreAppliedWhileTheCoreIsBusy` hangs if the step waits for the core.

**Not settled.** `TestAtThreeTimesItsCapacity…` failed once in six runs with the inbox, and in none of five without, on five cores of a busy machine. In that run 391 plans got no answer in 2 s. It had measured a capacity of 2,506 a second, and the other five measured 984 to 1,495, so its flood was about twice theirs. That is the likely cause, and is not proved. Without the inbox the capacity was 559 to 2,179, with a median of 1,610 against 1,300. So a cost on one full core is not ruled out, and needs a quiet machine.
