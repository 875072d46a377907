# A restart is a replay

"Restart to serving" has a target of 3 s, and took up to 9.6. Opening the logs takes 0.2 s, before the first snapshot. The rest is the replay of the index's log, and then of what the node has missed. In two profiles on a busy machine, signatures took 1.7 and 0.6 s of processor, preparing 1.7 and 1.1, and the ordered step 1.4 and 0.9.

## Preparing further ahead

A backlog was prepared 32 to 64 entries ahead, in shares of 8 KiB. Reports are small, so that was only one or two shares. It is now 128 to 256 entries, within the same limit of bytes.

| Entries ahead | 64 | 256 | 1,024 |
|---|---|---|---|
| Replay of 16,429 entries by a lone node on eight threads, busy machine, s | 1.15, 1.16, 1.35 | 1.01, 1.12, 1.19 | 1.02, 1.06, 1.23 |
| The same on four threads | 1.01, 1.09, 1.25 | 1.03, 1.09, 1.11 | 0.96, 1.17, 1.24 |
| Restart to serving, s | 4.7, 3.7, 5.8 | 2.9, 3.3, 3.7 | |

The last row is `airpact bench restart --round-trip 30ms --duration 22s` on a quiet 32-core machine, in turn. Its second build also had [one sync for each append](one-sync.md), so not all of that gain need be this change's. The target was missed in two runs of three.

## Three million volumes

A restart took 28 s, against a target of 8, and in a pool of three it deposed the leader.

**The leader.** A node starts with all of the log since its snapshot in memory. Past 104 MB it counted as backlogged, and took no entries until it had replayed enough. It was heard and did not acknowledge, so the others blamed the leader. The backlog now counts from the least that the log has held in this start. `TestTheLeaderStaysWhileASeatReplaysALongLog` had a write take 477 ms without that, and 2 to 3 ms with it.

That test first let the machine stand still for 10 s, and a write still took 94 ms. A seat that applies no checkpoint for 4 s distrusts the leader, unless it is 16,384 entries behind. A real replay applies old checkpoints all along, so that was left, and the test's machine stands still for 3.5 s.

**The roofline,** for 274,000 flights on eight cores, from profiles on a busy machine:

| Step | Processor time | Of which on one core | At best |
|---|---|---|---|
| Reading 200 MB from the cache | Under 0.2 s | All | 0.2 s, beside decoding |
| Decoding, weighing and hashing | 2.9 s | None | 0.4 s |
| The spatial index | 2.1 s by insertion; 1.5 s by sorting | All; now next to none | 0.2 s |
| Tables and heaps | 0.5 s | All | 0.5 s, beside the spatial index |
| Replaying each write | 140 µs | 30 µs | 3 s for 100,000 |

So loading needs about 1 s, and the replay decides the rest. The log could grow to three times the snapshot, which is up to 800,000 writes.

- **The spatial index is loaded in bulk.** Each core locates a share of the plans, and then sorts and pages whole cells. `BenchmarkState`'s restore then took 1.7 s on that machine, before the tables were built beside it. Its time before was not taken by itself: the 2.1 s above is scaled from a smaller snapshot.
- **A snapshot is due at half its size in log,** and not at twice, so a replay is a quarter as long. Writing one takes 0.7 s of a core, and capturing it 70 µs of the ordered step. At 15,000 writes a second that rule would save one every few seconds. So it waits one checkpoint for each 8 MB, or else for the earlier rule. The heaviest loads pay no more than before, and restart no sooner.
- Skipping checked signatures would save 4% of this replay, and was left.
- Snapshots of only what has changed would bound the replay at any load. They need a new format, and a way to send a chain to a peer, and were not built.

`airpact bench restart --scale 10 --bare --writes 1200 --queries 500 --subscriptions 100 --duration 18s --round-trip 30ms`, from a saved preload of three providers with one node each, with eight threads a process on a quiet machine:

| | Restart to serving | Empty disk to voting | Failed requests |
|---|---|---|---|
| Before | 6.0 s | 7.0 s | 993 |
| After | 4.4 s | 4.1 s | 0 |

**That is one run each.** Two more of each never ended, and were stopped after five minutes. They had reused a `--dir`. At a small scale that does the same: the first run's marks show that every disk has been put back, so the pool rightly waits for an administrator. The benchmark now removes those marks from a fresh copy. Both builds began from a snapshot of about 100 MB and about as much log, which is the new rule's longest and far from the old one's. So the run shows the bulk load, and says little of the rule. Neither leader resigned. The target of 3 s at 300,000 volumes was not measured again.

## Not built

Saving a small state's snapshots twice as often would halve its longest replay. But every node would pay for it all the time, and its effect on a clearance's p99 was not measured.

## Built, and not merged

The stored state can name a run of entries whose signatures the node has checked, so that a restart skips them. In three turns, a lone node on four threads replayed 22,037 entries in 1.61, 1.54 and 1.44 s without that, and 1.36, 1.04 and 1.23 with it. Processor time fell from 4.0 s to 3.2. It adds about 55 bytes to each record, and needs a review, since a mistake would let a forged batch count.

## A second check

A reading of the parallel load found no fault. A node that was killed in the middle of [a large edition](instalments.md) came back with the same 10,000 zones as its peers. Whether it began from a snapshot was not checked, and nothing larger was tried.
