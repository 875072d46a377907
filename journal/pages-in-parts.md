# A page is in order of place, and its body is written once

## The problems

**A first question read everything.** It unpacked every page since the hour began, decoded every holding of the minute, and hashed them all for one proof. That took 2.3 s for 30,000 flights, and [seconds for a neighbour's large plans](bugs/history-slowed-by-a-neighbour.md).

**A page was written five times.** Two dense runs stalled for the disk about 3 s after a minute's turn, with syncs of 50 to 190 ms. Reading the code gave a likely cause. A node wrote its draft, read that back, and packed and wrote it again as a signed page. It then copied the whole file for each of the next three signatures, since the head and the body shared a file. Each copy was synced in one piece, and the one before it deleted. All nodes begin within 3 s of the turn, and signatures are asked for 0.5, 1.5 and 3.5 s after that.

## The options

| Option | Verdict |
|---|---|
| Store each leaf's hash and box beside the page | Not built. That is 48 bytes for every holding in every minute, so 50,000 permanent zones would add 3.5 GB a day |
| Store a hash and a box for runs of leaves, in the order of cursors | Not built. It sets large plans apart, but the box of 32 flights that were filed together is the whole metro |
| **The same, with the leaves in order of place** | Chosen. It changes the root, so it waits for pool version 6. Proofs are checked as before |
| Append signatures to the page's file | Not built. A torn append would need a repair of its own, and the draft would still be packed twice |
| **Give the body a file of its own** | Chosen. Signing links it, and a signature rewrites under a kilobyte |

A holding's key is its provider, the middle of its box in Z order, and its cursor. The key is the same in every page. So a run of leaves is a range of keys, and each earlier page of the hour says which of its parts have that range. The runs that a question does not open are gaps in the tree, just as in a thinned page. The root is still checked for every answer, and any failure falls back to opening the whole page.

The body is synced half a megabyte at a time, as snapshots are, so a log's sync never waits behind more than that.

## What each gained

`BenchmarkAMinute` has 30,000 flights of 11 volumes, and ten pages. On a busy machine a first question about a circle of 1.5 km took 136 ms, where opening the whole minute took 992.

`airpact bench nation --providers 3 --nodes 1 --scale 0.06 --duration 135s` has 6,000 drones. In one run of each build, a page's file had 1.3 to 5.7 MB before, and its body 1.3 to 3.5 MB after. Each node wrote that up to five times a minute, and now writes it once, with heads of about 550 bytes.

**That this caused the stalls is not shown.** Both runs were void, on a machine with a load of 60 to 120, and the turn did not stand out in a node's processor time for each second. The system counted up to 160 MB a second as written by one node, all through the minute. That is far more than its logs hold, and may only be how large pages of the cache are counted. It should be looked at on a quiet disk, by the disk's own counters.

## What is left

- A node has the runs' hashes only for the pages that it cut. It opens the whole of a minute that it fetched, or thinned.
- A question still reads about a seventh of that benchmark's bytes, since a part has 64 KiB and each provider has its own.
- Cutting a page still hashes every holding, at about 18 µs each. [Nodes take turns](turn-of-the-minute.md) at that.

## A second check

On real processes, 72 questions each asked for up to 64 of 10,000 zones in a grid. Every answer had the right number of holdings, and verified. 48 were in a pool that 6fd9596b had begun: before its gate, in that minute, and in the next. Thinned and fetched pages were not tried.
