package disk

// This file describes a log's folder, and the bytes of its files.
//
// A log's folder holds LOCK, snapshot, segments named log- and 16 hex digits, and drafts ending in .tmp. While the
// index's snapshot is not certified, fallback is a link to the last one that was, or an empty file for the start of
// the log. It counts only while the log reaches back to it, and earlier releases ignore it. An empty file, partial,
// is there from when the node finds that it may lack entries until it has caught up. Meanwhile it does not vouch
// for a peer's repair. Its size is bounded by one snapshot (two while the next is written), the log since that
// snapshot, and 32 to 64 MiB of log before it. The index saves a snapshot once the log has grown by two to three
// times the last one's size, and by 64 to 96 MiB at least, counting 1 KiB more for each entry. It saves one sooner
// for a rival that is catching up. A snapshot that a rival has been sent keeps its space for a minute after it is
// replaced. In a book, lagged is there likewise if a rebooted node has found itself behind a sibling. That node
// still vouches for a repair, but counts as no whole holder. Another empty file, damaged, says that the cause was a
// loss, and not a first start.
//
// Integers are little-endian, sizes are in bytes, and checksums are CRC-32C.
//
// Header. Magic (8), version (4), checksum of both (4). So damage is never taken for a newer version.
//
// Checked stream. A header, then blocks: length (4), checksum (4), up to 256 KiB of payload. Each checksum covers
// all lengths and payloads so far. An empty block ends the stream. A reader gives out only verified bytes.
//
// Snapshot file. A checked stream of the log index (8), the meta's length (4), the meta, and the state machine's
// own snapshot. It is replaced by a rename. From version 2 a trailer follows the stream: the exclusive or of its
// 256 KiB stripes, which is shorter if the stream is, and then a checksum (4) of each 512 bytes. With these a node
// mends any run of damage shorter than a stripe, and scattered damage unless two pieces lie at the same place in
// their stripes.
//
// The meta is Snapshot in wire.proto. For the index, its signed part also has 64 bits of each of the last 32,768
// entries' hashes, and where the last 1,024 terms began. Neither covers the log of v0.4.0 or earlier.
//
// If the top bit of the meta's length is set, the snapshot names files. The meta is then followed by a length (4)
// and a JSON list of each one's name, bytes and XXH64 sum. Each is stored as file-SUM-NAME, with a trailer of the
// same kind in file-SUM-NAME.parity. A peer is sent the body and then each file's content.
//
// Segment. A header, then its number (8), the log's last index when it began (8), where the previous segment's
// records end (4), a random salt (4), a flag that voids earlier segments' entries (1), and a checksum (4). From
// version 4, zeros fill the first 4 KiB, and the spare comes next. Records follow, and then perhaps zeros. Each
// record is one atomic append:
//
//   - Checksum of the rest, seeded with the salt (4)
//   - The record's offset in the file, and its size (4, 4)
//   - How much of the file was synced before it; the top bit says that there is a second checksum (4)
//   - Length of the state; all ones if unchanged (4)
//   - Index of the first entry; with no entries, of the log's last (8)
//   - From version 4: a second checksum, the CRC-32 (IEEE) of what follows (4)
//   - The state
//   - With no entries, from version 2: the chain hash of the log's last entry (32)
//   - For each entry: length of data, term, kind, chain hash, data (4, 8, 1, 32, length)
//
// Entries replace any that the log held from their first index on. A segment's first record repeats the state. In
// version 3 it also says how much of the file is synced.
//
// The spare holds a copy of the records of the last sync, written under that same sync. It has 32 KiB, or 256 KiB
// in a segment that follows a full one. Records that do not fit are synced first, and an empty copy at their end is
// synced after them. Each 512-byte sector of the spare has:
//
//   - Checksum of the rest, seeded with the exclusive or of the salt and the sector's offset (4)
//   - Where the spare starts and ends (4, 4)
//   - Where the copied records start and end (4, 4)
//   - The next part of the copy, padded with zeros (492)
//
// A start restores the newest segment's last records from the copy. Records count as synced up to the end of the
// copy, or up to its start if all its sectors are sound and one is still from an earlier sync. If a start keeps
// records beyond that, it syncs them, and then an empty copy at their end. In a log of one node, a second sync
// fills the spare's last 4 KiB with empty sectors of the same copy, and any of those shows that the records were
// synced. A spare with no sound sector in its first 4 KiB is damage.
//
// A bad record is a torn tail, and is cut off, only if it is in the newest segment, neither the spare nor another
// record says that it had been synced, and it looks unfinished: it runs past the end of the file, has a 512-byte
// sector that is still zeros, or is too short to hold an entry. It must also be more than one flipped bit from a
// whole record, and the mark must not show that its entries were synced. Anything else is damage, and is repaired.
// A node does not rely on this test to vote: that takes the mark, or catching up.
