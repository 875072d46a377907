# A book that opens as it stands

## The problem

The book's snapshot held every record. To keep its cost for each write constant, one was saved only after as much log as the snapshot was large. So a start loaded that much log into memory, wrote every record into a new Pebble store, and replayed the log. Each of those grew with the book.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep Pebble's folder between starts, with a note of the last entry applied | The whole snapshot and the long log stay, and a disk that was rolled back can disagree with its own cache |
| Make Pebble the durable copy, with its write-ahead log | A second recovery path. Pebble ends the process when it cannot write its manifest, and one flipped bit at each node would leave no whole copy |
| A base snapshot and a chain of differences | It needs merging, which is Pebble's job done a second time, and two copies on disk |
| **A snapshot names Pebble's tables** | |

## The choice

Tables never change, so the log's folder takes a hard link to each, named by its sum, and writes parity beside it once. A snapshot costs what is new, and can be saved every 16 to 24 MiB of log. A start links the tables back and replays that much at most. A sibling is sent the files as they are. The manifest lives in memory and travels in the snapshot's body, so the snapshot and log are still the only way back, and Pebble still cannot fail to write it.

A snapshot must be of one entry exactly, but Pebble's checkpoint is of whatever has been flushed. Stopping the book for a flush would hold up clearances, and holding back later flushes would depend on Pebble's inner queue. Instead the book notes which keys change while the checkpoint is made, and the body carries their old records.

Each table is summed as it is written, so parity is never computed from bytes that the disk has already spoiled. A start does not read the tables. Pebble checks each block that it reads, and the scrubber checks the rest in time. After any failure, the next opening reads them all.

## What it costs

- A node used to have two copies of each record, and now has one with parity. A table that is beyond its parity must come from a sibling, even at a running node. A book of one node then needs its backup.
- The log is no longer as long as the book, so a node that has missed more than about 128 MiB copies the whole book. While it does, the sender puts off its next snapshot, or the log that the receiver needs would be gone again by the end.
- Parity is 256 KiB for each table, and most tables have 2 to 4 MiB.

## Figures

`BenchmarkRestart` in `internal/e2e` fills one node's book through restores of small backups, with four records for each flight: 1 KiB of details, an entry of 512 bytes and two keys. The records are made up, and arrive at about 10,000 flights a second. It reports the worst of five kills, from the start of the process to ready. Each row is one run.

| Build | Flights | Where | Restart, s | Memory, MB |
|---|---|---|---|---|
| d9a5d0e | 2,000,000 | Files in memory, on a busy machine | 62.6 | 1,026 |
| First version (7eb2917, dd0e32f) | 2,000,000 | The same | 7.3 | 284 |
| First version | 1,000,000 | A disk, on a quiet machine | 2.8 | 261 |
| First version | 300,000 | A disk, on a machine with a load of 95 | 9.2 | 279 |
| **Final (92cdda2)** | 2,000,000 | Files in memory, with a load of over 100 on 32 cores | **2.3** | **347** |

A restore looks up every key before it puts it, so this log is slower to replay than that of real flights. That probably explains much of the first row. The final build was not timed on a disk, nor with a cold page cache.

## Wrong guesses

The first version's time still grew, and I blamed lookups in a larger store. Four times the cache and eight times the open files changed little: 31 µs a lookup became 19 to 30. The same test showed that opening alone took 12 to 18 s. Pebble's `Open` starts a compaction if one is due, and then waits for it. With none allowed until it returns, opening 516 tables takes 30 ms. I had made it worse by letting the backlog grow without limit, so that writes would never stall.

## Checks

`disk.TestAPowerCutAtAnyStepLeavesASnapshotWithAllItsFiles`, `disk.TestAFileAndItsParityMendEachOther` and `book.TestASnapshotUndoesWhatWasFlushedAfterItsMoment` cover the parts. `e2e.TestABooksTablesAreMendedOrFetchedFromASibling` garbles every file of values at all three nodes, and then one node's beyond their parity. The seeded simulation's machine has no files, so it does not reach this code. A fault run with power cuts, disk errors, flipped bits, wipes and old disks passed (seed 7301, 33 faults).
