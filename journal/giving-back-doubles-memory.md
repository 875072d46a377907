# Giving back doubles a node's memory, and then stops

**Found by** independent testing of 89deb96: 1,000 flights of 4,000 volumes that gave back doubled every node's memory, to 2.6 GB.

**The question** was whether replaced plans leak. On one real node, 400 such flights each sent 100 reports that give back, over seven and a half minutes. We took a profile of the heap, after a collection, at every fourth round.

| | Live heap, MB | Plans in it, MB |
|---|---|---|
| Before any report | 403 | 112 |
| Rounds 4 to 32 | 532 to 681 | 224 to 361 |
| Rounds 36 to 68 | 556 to 697 | 241 to 374 |
| Rounds 72 to 100 | 561 to 690 | 240 to 373 |

Resident memory went from 630 MiB to 1,218, with a peak of 1,583. Had every replaced plan stayed, they would have taken about 10 GB. A first run of 36 rounds seemed to show steady growth, but was too short: the figure rises and falls with each minute.

**What keeps a replaced plan,** by a reading of the code:

| Holder | Bound |
|---|---|
| History, until it has cut the minute's page | The version of each flight at the minute's start, and 4 MiB for each provider |
| The feed's ring | 128 MiB |
| Timelines that wait for the book | 32 MiB |
| The console's recent changes | 32 MiB |
| Verdicts on named calls | A fixed room for each provider |

The collector then allows garbage of two fifths of the live heap.

**So it is no leak,** and nothing was changed. Memory stays within a constant and a multiple of the live plans, which `stored_mib` bounds. A machine needs room for about two and a half times what such plans take at rest.
