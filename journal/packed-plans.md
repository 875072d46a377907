# Smaller plans, on the wire and in memory

## Problem

At twenty times the peak the leader would send about 250 MB of log a second, and a returning provider pulls a 33 MB snapshot at the peak itself. A node held 2.7 GB at scale 10. Plans were most of both. A heap profile of a node at scale 4 had 405 MB live: 173 in plans, 55 in the spatial index's pages, 30 in entries and 9 in slots.

Figures are from `BenchmarkIndex` at scale 1, seed 7, unless they say otherwise. The machine was shared, with a load average of 20 to 150 on 32 cores, so sizes are exact and times are rough.

## The packed form

Commands, entries and snapshots now carry each volume in the encoding that query answers use (05cbec3). It is exact: a number that is no short decimal is written in full, at one byte more than before.

| | Binary form | Packed |
|---|---|---|
| Snapshot of 300,000 volumes | 32.9 MB | 14.6 MB |
| Decoding and checking, for each write | 2.8 µs | 3.4 µs |

About a third of what is left of the snapshot is not plans, but ids, tokens, hashes and the like.

Digests and the storage quota still go by the binary form. That costs one more encoding of each plan, but no verdict changes, and the packed form need not be canonical. Standard commands and subscriptions still carry the binary form.

## One block for a plan

A plan was three objects, with each coordinate in eight bytes. A plain one is now one block that the collector does not scan, with each coordinate in four (5f1bab0).

| | Before | After |
|---|---|---|
| The index | 69 MB | 59 MB |
| Objects for each entry, pages aside | 5 | 3 |
| One collection, on one core | 19.9 ms | 18.8 ms, and 13 to 24 in other runs |

**The wrong guess** was that two objects fewer in five would shorten a collection by as much. Marking goes by pointers followed, and a plan had only two of an entry's twelve or so. The rest are in the table by id, the expiry heap, the spatial index's slots and the entry itself. Numbers in place of those pointers would need entries in an arena, and so a way to know when the last reader of an old version has gone. Queries, streams and verdicts all keep entries for as long as they like, so that was not built.

A client that sends coordinates of more than seven decimals gets none of the saving, in memory or in the log. Rounding them would change what it reserved.

A volume still takes 64 bytes. Moving the radius out would save 8, and would put most volumes across two cache lines, so it was not tried.

## Less garbage allowed

A node now collects at 96 MiB of garbage plus two fifths of its live heap past 160 MiB, and not four fifths (3d25e57). A heap under 160 MiB is not affected. [mirror-hints.md](mirror-hints.md#whole-pools) has whole pools with all of these changes.
