# Catching up, and how often to save

## The problem

A provider that returned with empty disks over 50 Mbit/s never caught up while the peak lasted. The guess was three causes: each of its nodes pulled from rivals, a fetch that ran out of time began again, and the stored snapshot could be 64 MiB of log behind.

All three were mended, and the first run still stood at entry 0 after a minute. It had not even asked for a snapshot. The pool was young and still had its whole log, and a feed began with 8 MiB in messages of 1 MiB. One such message takes 170 ms of the line, and two nodes shared it. So the source seemed dead, the node chose another, and that sent 8 MiB more. This reading comes from the code and from the cure, and not from a trace.

## What was built

- **A feed starts gently.** Messages are 128 KiB, and the window grows by what has arrived.
- **One node draws.** It tells its siblings so only while it is in a turn at a snapshot or is committing entries. They follow it meanwhile. A sibling that reaches only a liar therefore holds the others up for one turn.
- **A recent snapshot on request.** The sender saves one at the next checkpoint if the log since the last is larger than it, and waits up to 4 s for that. So a liar cannot make it write more snapshot than log.
- **A snapshot in place of a log** that is over twice its size, and over 32 MiB.
- **Turns that resume.** A rival gets 10 s. What it sent is kept, and the sender keeps that snapshot open for a minute, even once it is replaced. A longer transfer alternates between two providers, and neither may be 512 MiB ahead of the other. This replaces the allowances that doubled, with their counts of overruns and failures.

## Measurements

`airpact bench empty --round-trip 30ms --queries 200 --subscriptions 100`, at the peak's volumes and writes, with every answer checked. The machine had 32 cores and a load of 60 to 150 from other work, so the pools were kept under 15 nodes. The others' p99 is in ms, before and during the catch-up.

| Build | Nodes | Run, seed | To voting | Others' p99 |
|---|---|---|---|---|
| d9a5d0e, plain client | 10 | 70 s, 14 | Not in 60 s | 88, 94 |
| Turns, recent snapshots and one node drawing | 10 | 40 s, 11 | Not in 60 s | 323, 151 |
| And a gentle feed; it took the whole log | 10 | 30 s, 12 | 14.2 s | 297, 476 |
| Final, in a pool too young to have a snapshot | 10 | 30 s, 13 | 15.4 s | 202, 390 |
| Final | 10 | 70 s, 14 | 7.5 s | 166, 216 |
| Final, plain client | 10 | 70 s, 15 | 6.8 s | 106, 168 |
| Final, four providers of three nodes | 12 | 70 s, 18 | 6.9 s | 166, 231 |

Some of the gain is from packed plans, which took the snapshot from 34 MB to 15.6. The aim for the others' p99, a rise of 10% at most, was missed in every run that caught up. How much of that is the busy machine is not known. While one provider of five is away, an answer waits for the slowest of the other four, which d9a5d0e did not, and a rival is saving and sending a snapshot.

## What lost

| Option | Why not |
|---|---|
| zstd | It takes a snapshot from 15.6 MB to 11.8, 11.5 and 10.9 at levels 1, 3 and 9, and the log by about as much. That is 0.6 s of 7, for a decoder that a liar can feed |
| Pieces of one snapshot from several rivals | Not built. Nodes save at different entries, and only the whole is signed, so a bad piece would name nobody. The thin link is the taker's own in any case |
| Racing two open streams, with no resuming | Not built. It needs no state at the sender, but a broken connection loses everything, and the simulation could not run it |

Alternating has a price: a snapshot that needs 25 s takes 45.

## How often to save

Writing whole snapshots took 9% of a mirror at scale 15. A node saved one whenever the log had grown by the size of the last. Saving only what changed would need a chain of files, each with its parity, a rule for merging them, and a way to send them. It was not built. The log already is what changed, so a node now waits for four times the size. Recent snapshots on request make that harmless to a peer.

With the least gap lowered to 4 MB, so that size decides as it does at a large scale, five nodes saved 35 snapshots in a minute of the peak before, and 10 after (seed 16). Encoding one takes 59 ms at the peak and 750 ms at ten times, on the busy machine. The share of a mirror at scale 15 was not measured again.

At the peak the least gap of 64 MiB still decides, so nothing changes there. A restart 20 s into a run, before the first snapshot, took 5.4 s at a load of 80, against an aim of about 3. At larger scales a restart replays up to four times as much log as it did, and holds that in memory meanwhile. So the factor [became two](scale-out.md#designs-by-their-gain).

## Repairs and the fourth vote

A repair took any snapshot that a majority had signed, and dropped its own log if that disagreed. But a liar can get a branch signed that later loses. `TestARepairDoesNotTradeCertifiedEntriesForALostBranch` has it keep such a snapshot and serve it to a damaged seat, which gave up certified entries and reported that nothing was lost. A snapshot must now be on the log's own chain, or of a term no earlier than the log's, and in that case the seat takes a new id. A repair also put no limit on a rival's snapshot, and now gives it a turn like any other.

Two relatives were found by reading. A running seat that took a snapshot stayed in the term of its uncertified entries, so it could acknowledge two branches of one term. It now leaves the term, as it does when entries replace its own. And a crash just after saving a rival's snapshot came before the core had judged it, so such a disk now counts as unproved. That last rule has no test of a crash of its own.

A peer's passed barrier still stands. A certified entry has two honest holders besides the damaged node, so any majority that commits without that node includes one. What such a peer later undoes was never certified. Three undamaged providers likewise include an honest holder.

From seed 91000, 160 schedules, 80 disk schedules and 54 runs of twins were run on the final rules. Disk seed 91079 stopped in the test's own plumbing, which did not expect a node with an unreadable entry to have no snapshot yet.
