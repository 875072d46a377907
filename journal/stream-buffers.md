# Buffers for streams' chunks

## The problem

During the weather hold of `bench storm`, encoding events made 1.3 GB of the 15 nodes' 6.3 GB of garbage in 4 s. A stream made each chunk in a buffer from the pool that requests use. Nearly all of those are small, and a chunk in a hold can be 512 kB. So `append` grew one a quarter at a time, and the next request then carried it off.

## Options

| Option | Verdict |
|---|---|
| One pool for streams alone | [Tried before](overload-keeps-throughput.md#three-more-tries-at-the-contested-cell), in `contested`, where chunks are small. Every buffer would soon be large, and a slow reader would keep one for a chunk of a few kB, which no limit counts |
| Each stream keeps its buffer | Not built. Ten thousand idle streams would keep theirs |
| **A pool for each power of two** | Chosen: `api/event_buffers.go`. A buffer is at most twice its chunk |

## What it gained

Two runs each of `bench storm --providers 3 --nodes 1 --scale 0.4 --queries 3000`, on five cores of a busy machine. The later build also has [the core's inbox](the-cores-inbox.md), which only adds garbage.

| In 4 s of the hold | Before | After |
|---|---|---|
| Garbage of chunks, MB | 294, 242 | 24, 18 |
| All garbage, MB | 989, 969 | 600, 757 |
| Marking, as a share of the nodes' time | 4.2%, 4.1% | 2.7%, 2.8% |
| The largest node, MB | 442, 445 | 403, 395 |

With 15 nodes the largest was 574 to 598 MB, against 642 to 653, but the inbox alone gave 603. No gain in waits [could be told from the noise](the-limit-of-one-machine.md#what-was-tried).

The HTTP server still copies each chunk into a buffer that grows the same way, which is now 5 to 7% of the garbage.
