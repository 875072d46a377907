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

## Not built

Saving snapshots twice as often would halve the longest replay. But every node would pay for it all the time, and its effect on a clearance's p99 was not measured.

## Built, and not merged

The stored state can name a run of entries whose signatures the node has checked, so that a restart skips them. In three turns, a lone node on four threads replayed 22,037 entries in 1.61, 1.54 and 1.44 s without that, and 1.36, 1.04 and 1.23 with it. Processor time fell from 4.0 s to 3.2. It adds about 55 bytes to each record, and needs a review, since a mistake would let a forged batch count.
