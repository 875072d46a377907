# A node's runtime settings

## Garbage collection

Go's default lets garbage grow to the size of the live heap: it collects constantly while the index is small, and doubles the memory when it is large. The rule chosen is 64 MiB plus half of the live heap. It was chosen from the 400 MB target, and not compared with other sizes. It proved too loose; [node-cpu.md](node-cpu.md) has the present rule.

The first version got that rule from `GOGC=50` and an untouched 128 MiB ballast, on the guess that untouched memory is never resident. That was wrong: in runs of `bench peak --scale 0.2` the largest node was either 164 to 168 MB or 275 to 302 MB, a step of about the ballast's size, most likely because the runtime zeroes an allocation that reuses pages. Now the percentage is recomputed after every collection. In the next six runs, at scale 0.3, the largest node was 182 to 198 MB.

## Threads of a local pool

The first version gave each of 15 local nodes four of 32 cores, on the guess that idle threads would spin against each other. Pairs of pools ran at once on a machine that other work kept busy (load average 34 to 137):

| Scale | `GOMAXPROCS=4`: cores, ordinary p99 ms | `GOMAXPROCS=32` |
|---|---|---|
| 0.2 | 5.79, 19.2 | 6.12, 16.9 |
| 0.2 | 4.37, 29.8 | 4.72, 19.4 |
| 0.3 | 3.36, 75.2 | 3.89, 64.8 |
| 0.3 | 4.19, 130.4 | 4.65, 135.9 |
| 0.3 | 6.15, 18.1 | 6.67, 13.2 |

The limit saved 5% to 14% of the CPU and had the worse p99 in four pairs of five, so it was dropped. A limit of two saved another 10% and raised p99 by 24% and 95%. On a busy machine more threads also win a larger share of it, so a quiet one may rank them differently. It did: see [node-cpu.md](node-cpu.md).

## Collecting early

The node now starts each collection itself, at 96 MiB of garbage plus four fifths of any live heap past 160 MiB, with the runtime's goal half as far again. [tail-at-scale.md](tail-at-scale.md) has what that did and did not cure. Allowing the whole live heap, and at least 128 MiB, reached 396 MB in a contested cell and 2.83 GB at scale 10, too near both limits.

Four fifths of the whole live heap was also too much: five minutes into a soak, nodes held 341 to 389 MB with 152 live. The runtime keeps memory up to its own goal, and not only up to where collections start.

## The runtime's monitor thread

A profile of 15 nodes at the peak, with the kernel, gave 0.9 of 13.1 cores to Go's monitor thread, which Go's own profiles do not show. It naps for 20 µs for as long as it keeps finding a thread in a system call, and a node always has one in a sync. That was with the timer slack of 300 µs that a local pool gives its nodes.

| Option | Verdict |
|---|---|
| Sync by a raw system call, of which the runtime is not told | Not built. Each collection would wait for the disk, and a hung disk would hang the process |
| Sync through the kernel's asynchronous calls | Not built. Container runtimes forbid io_uring, and either kind would only move the sync's time to threads that the benchmark does not count |
| A long slack for every thread | Not built. The scheduler sleeps for 3 µs before it steals a goroutine, and that would become milliseconds |
| **A slack of 4 ms for the monitor alone** | Chosen. The monitor then takes 0.03 cores |

A sync now keeps its processor until it ends. With three processors that cost about 2 ms at the p99, so a node adds one. [cost-of-a-second.md](cost-of-a-second.md) has the runs. A node therefore no longer follows a container's limit if that changes while it runs.

**The wrong guess** was that the monitor made a third of the 83,000 thread switches a second. They fell only to between 73,000 and 79,000. Of those that were then sampled, 37% were waits inside syncs, 39% the scheduler's sleeps and 14% preemptions.

## What a node tunes by itself

A node tunes its own garbage collection: a large and busy one keeps more garbage, up to about half of what it holds, so as to collect less often. On Linux 6.1 or later it moves a heap that stays large to huge pages. Setting `GOGC` turns off both, and `GODEBUG=disablethp=1` the second. The nodes of a local pool each use their share of the processors, unless `GOMAXPROCS` is set. On Linux, a build without cgo, as a release is, slows the Go runtime's monitor thread and adds one to `GOMAXPROCS`, unless that is 1. Restart such a node after changing its container's processor limit.
