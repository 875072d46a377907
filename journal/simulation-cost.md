# A cheaper simulation, with every seed as it was

## The problem

CI took 42 minutes on 32 cores, and processor time set its length. The long simulation used over 309 processor-minutes, and its run under the race detector over 205 ([ci.md](ci.md)). The aim was half of each, with no check lost and no seed moved.

## How we knew that no seed moved

A temporary patch gave each world a digest: the time and number of every event, a checksum of every message, the next random number, and the judge's counts. Before and after the changes to the rig, it was the same for all 1,018 worlds of a full run, and for 201 worlds from seeds that no run uses. After the last change to the core, it was the same for 87 more.

Every figure is from three cores of a busy machine, where one program's time varied by up to a half from one minute to the next. So rivals ran at the same moment, and a small gain was read from its share of a profile.

## The plain run

| Sample | Before | After the rig's changes |
|---|---|---|
| `AIRPACT_FULL=1` | 702 s | 346 s |
| Schedules alone, in the long run's proportions | 172 s | 113 s |

The two changes to the core took a further 6% off the second. So the long run should take about three fifths of its time, and the aim was missed there.

| Change | Its share before | Why it is the same |
|---|---|---|
| `world.leader` describes a node once after each of that node's events | 9.5% | See below |
| A signature that a node has just made counts as valid | 7 to 10% | Package `ledger` tests that its signatures are valid. Any other is still checked |
| A node compares two checkpoints by their fields, and hashes neither | 5%, mostly inside the first row | A statement is a hash of just those fields. The product gains too |
| Sent envelopes go back to the core | 12% of bytes allocated | The product does that, so the simulation now tests it |
| A file grows in one step | 2 to 3.5% | Pebble's `MemFS.WriteAt` appends one byte at a time |
| A typed heap of events, and no closures for a petition that does not exist | 12% of objects allocated | The order is total |
| A cache from seats to peers, and one allocation for a list of seats | 6%, measured together | The product gains too |

We had believed that `Status` prunes tallies. It prunes a copy. But it does change the core in another way: `overdue` settles which of a peer's acknowledgements this log holds. A bare test of the role might therefore move seeds. Doing that twice with no event between is the same as once, so the rig keeps the last answer.

| Tried, and left out | Gain |
|---|---|
| A `Status` without its lists of peers | It was still 14% of a sample, since it ran for each node after each event |
| Collecting at 1,600% | 3%, for a heap of over 20 GB on 32 cores |
| Huge pages for the heap | None in runs of 20 s, where fresh pages cost what was saved |
| A process for each core | It seemed to save a third. That was noise, and a repeat showed nothing |
| Compiling with a profile | 10%, but 2.5 processor-minutes of compiling, and another program in every run |

What is left is flat. Allocation is 17%, decoding messages 10% and counting seats 8%, and these overlap. A memory file system that copies only what was written might save 5%.

## Under the race detector

It costs about 12 times the plain run, nearly all for watching reads and writes. So the changes above, which mostly save assembly and allocation, gain little here.

| Build, on one thread | Seconds |
|---|---|
| Before | 88 |
| Now, with the curves' arithmetic unwatched | 80 |
| And the core and its messages | 45 |
| And the memory file system | 37 |

A package is left unwatched by `-gcflags=PACKAGE=-race=false`. Those packages start no goroutine, and a world runs them on one. But a race between one of them and the index's helpers would be missed by such a build.

On three threads, `GORACE=clear_shadow_mmap_threshold=8388608` took a sample from 30 s to 22 s. By default the detector maps fresh pages for each allocation over 64 KiB, which interrupts every processor.

Two things went wrong.

- With all of `crypto` and Pebble's `vfs` unwatched, one of four runs on several threads reported races in `encoding/json`. The linker keeps one copy of each generic function, and had kept `vfs`'s unwatched copy of the code behind `sync.Map`. The detector then missed that map's ordering. Comparing each function's size in two builds, with `go tool nm -size`, shows such a copy. With `-l`, `vfs` makes none.
- The first growing file passed its caller's bytes to `MemFS.Write`, which spoils them on purpose, but only under the detector. All 1,018 plain digests matched, and the first race run failed on a damaged log.

## The models

| Part | Finding | Change |
|---|---|---|
| `model/moves` | Most of the time went on counts, even those that could not succeed or would change nothing | It stops them early: 16 s became 8.6 s, and a sample of larger trees 6.9 s became 4.7 s. Both meet as many states as before |
| The long searches of routes | One took 97 s and another over 190 s, on one thread and in turn | Their seeds are shared among processors, and they start together |
| Spin | Compiling `return.pml` takes 16 s at `-O2` and 1.8 s at `-O0`, but its large searches then take twice as long | None. It would save about a minute |
| `model/zones` | 28 s in all | None |

## The provider's simulated tests

In the two slowest, 12% of the profile was the timeline's duty, which decoded every node's settings on each turn to learn the retention. It now asks only if a step is due, and is under 1%. The gain was too small to show in their times.
