# The book's records: Pebble as a cache, with values kept out of compaction

A start no longer rebuilds the store: see [book-growth.md](book-growth.md).

Thirty days of a provider's records run to hundreds of megabytes, and a node has 400 MB for everything, so they cannot be in memory. The replica's log and snapshot are already durable. Pebble is therefore only a cache: no write-ahead log, emptied at each start, and filled from the snapshot by writing sorted tables and swapping them in with one `IngestAndExcise`. That leaves one recovery path, and a rolled-back disk cannot disagree with its own cache. The price is that a restart takes time in proportion to the book.

A small memtable (4 MiB) with random keys means much compaction, on the disk that the logs sync to.

`CGO_ENABLED=0 go test ./internal/book -run - -bench Large -benchtime 1x` writes 200,000 records of 1,500 B, half of each random, under random keys. One run each, on a shared 32-core VM:

| | Bytes written per byte | CPU per put, µs | Slowest put, ms | Get, µs | Snapshot, s | Restore, s | Live heap, MB |
|---|---|---|---|---|---|---|---|
| Values in the tables (cd80298) | 9.8 | 56 | 3.9 | 16 | 0.32 | 0.68 | 16 |
| The same with Snappy | 5.7 | 57 | 2.2 | 23 | 1.00 | 0.67 | 17 |
| **Values in blob files** (010bee5) | 1.3 | 22 | 0.7 | 21 | 0.66 | 0.74 | 17 |

Blob files double the time of a snapshot, which is in the background, and cut the writes sevenfold. Pebble lists the option as experimental, and dead values are reclaimed late, so `TestChurnKeepsRecordsRightAndDiskBounded` checks every record and the folder's size. Over 2.4 million replacements of 15 MB of live records, the folder stayed between 39 and 54 MiB.

My first benchmark wrote flat out and showed 4.3 bytes written per byte for the first row, with a 256 ms stall. Both misled: a backlog makes compaction cheaper, and no provider writes at that rate. It now pauses so that compaction keeps up.

## An empty book, for a moment

`TestReadersSeeOneWholeBookDuringRestores` failed once in a full run of the tests: a record that is in both the old book and the new was not found. The guess had been that Pebble's `IngestAndExcise` is atomic for readers. It is not: a reader that starts in the middle sees the old tables gone, and the new ones' records not yet visible. A test with many small swaps showed it at once. Reads now wait for the swap.
