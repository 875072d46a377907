# The log on disk: segment files, not Pebble

A clearance waits for eight synced appends (five index seats, three book nodes). On one machine 30 stores share a disk, and some of them are always writing a snapshot or deleting files. So the figures that matter are the p99 of a synced append beside that work, and CPU.

## How it was measured

`go test ./internal/replica/disk -run - -bench SharedDisk -benchtime 1x`: 30 stores in one process for 10 s, with Poisson arrivals. Five sync 1,500 entries of 600 B a second, ten take the same unsynced, and fifteen sync 300 of 1,500 B. An entry's wait includes queueing behind the previous sync. "With snapshots" adds one of 200 MB each second, far more than a pool writes.

A 32-core VM with a virtio disk, ext4 with no journal and with `discard`. Other builds and tests were running (load average up to 13), which is the spread between runs. Every run is listed. Nothing here was measured on a journalled file system.

## Which store

| | p99, ms | p99 with snapshots, ms | Cores, no snapshots |
|---|---|---|---|
| Pebble, a key for each entry, uncompressed | 2.9, 2.2, 3.0 | 18.1, 16.5, 14.4 | 1.66, 1.71, 1.68 |
| Segments, growing with each append | 3.4, 1.4, 1.1 | | 1.30, 1.45, 1.15 |
| **Segments, over zeros laid 256 KiB ahead** | 1.1, 0.8, 0.8 | 16.0, 13.4, 18.8 | 1.10, 1.12, 1.07 |

The Pebble version was the write path only (101f765, removed in 708a97c). It writes each entry at least twice, hands each sync to another goroutine, and its background goroutines rule out a deterministic simulation. A segment store starts none, and opens a 100-entry log in memory in 24 µs.

Not built: etcd's WAL takes no `vfs.FS`, so it cannot run on a disk that drops unsynced writes. Pebble's `record` package frames a stream, whereas the store needs to read one record by offset and to tell a torn tail from damage by its own rule. Recycled files would save the zeros, but give a new store nothing until its first compaction.

`O_DIRECT` for synced appends was tried against the final store, alternately: p99 0.7, 4.3, 0.7 ms against 1.9, 2.6, 0.9, and 0.90 cores against 0.95 to 0.99. Both made about three device writes for each flush. That gain did not pay for aligned buffers and for followers' reads missing the page cache, so it was not kept.

## The wrong guess: snapshots hurt when they are deleted

I expected pacing the snapshot's writes to be enough. It was needed, but left the p99 some 15 times its quiet value. Keeping the old snapshot alive with a hard link removed the rest: the stall was the freeing of 200 MB at once, presumably its discards.

| Snapshot writes | Old snapshot | p99, ms | p99.9, ms |
|---|---|---|---|
| One sync at the end | Freed at once | 57, 53, 56 | 73, 66, 70 |
| `sync_file_range` each 512 KiB | Freed at once | 16.0, 13.4, 18.8 | 28, 25, 37 |
| `fdatasync` each 512 KiB | Freed at once | 14.0, 12.6 | 25, 23 |
| `sync_file_range` | Never freed | 1.2, 1.2 | 4.2, 4.3 |
| `fdatasync` | Never freed | 0.9, 0.9 | 1.7, 1.5 |
| **`fdatasync`** | **Truncated 1 MiB at a time** | 1.0, 1.0, 1.2 | 3.0, 3.4, 4.3 |

The price is 0.4 s for each snapshot instead of 0.2. Truncating would ruin the file for a peer still being sent it, or for an audit in another process, so it is done only under a write lease, which Linux grants to a file's sole opener. Old segments and the book's compacted tables go the same way (39f09e8).

## What the crash test found

`TestCrashOrFullDiskAtAnyPoint` crashes a copy of the disk before a random quarter of all file changes, keeping 0 to 100% of unsynced blocks, and sometimes fills the disk. Its first run lost a whole store: Open had failed between making a parent folder and syncing its name, and the retry took that folder as durable (fixed in 53782fe). Then 5,000 schedules passed.

Seven syncs were removed one at a time: the append's, the old segment's at a roll, the folder's after a segment's rename and after a snapshot's, the snapshot file's, and the two in Open. That test caught each.
