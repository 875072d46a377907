# The spatial index

## The problem

Every replica searches, inserts and removes every volume, and every query searches. A node has about 300 bytes a volume for the plan and the index together. A hub's square kilometre holds thousands of volumes that differ only in time, and a 60 km diagonal or a three-week reservation must not become everyone's candidate.

## What was built

- **R-tree** (3198454, removed in d27f74f): four dimensions, 32 wide, median splits by the cheapest axis, with a second tree for large or long-lived volumes. It had no bands, no merging of thin nodes, and less tuning than the grids.
- **Grids** (553212b, kept): each volume once, in the grid that fits its size; pages of 32 within a cell, ordered by length of life, start and place; a band along the longest edge.

Both passed the same comparison with brute force.

## Measurements

`go test ./internal/space -run '^$' -bench . -benchtime 300ms -cpu 2`, with a fresh seed each run, on a shared 32-core Xeon at a load of about 20. One run each, side by side. A fifth of flights leave five uneven hubs, and as many plans as there are were replaced at random first. Times are µs a volume, and a search includes the exact test of every candidate.

| | R-tree | Grids, finest cell 0.6 km | 1.2 km | **2.4 km** | 4.9 km |
|---|---|---|---|---|---|
| 300,000 volumes: a flight's volume | 4.1 | 1.8 | 1.3 | 0.67 | 0.57 |
| a hub flight's volume | 6.6 | 2.3 | 1.5 | 0.89 | 0.95 |
| query (5 found) | 11.4 | 8.4 | 6.0 | 4.3 | 4.2 |
| hub query (127 found) | 52 | 38 | 36 | 33 | 35 |
| metro-wide query (13,600 found) | 3,860 | 10,870 | 8,370 | 4,420 | 3,380 |
| insert / remove | 3.4 / 3.2 | 0.41 / 0.54 | 0.31 / 0.42 | 0.32 / 0.40 | 0.31 / 0.37 |
| bytes, with the plan | 351 | 312 | 300 | 295 | 295 |
| With 2,000 diagonals of 60 km and 2,000 circles, all three weeks long: a flight's volume | 15.9 | 7.0 | 6.1 | 5.2 | 5.3 |
| With 50,000 more in one km² and quarter hour: one of those | 10.2 | 6.5 | 9.0 | 11.7 | 12.7 |
| 3 million volumes: a flight's volume | 16.9 | 6.0 | 3.6 | 2.9 | 2.9 |
| a hub flight's volume | 33 | 10.5 | 7.4 | 6.8 | 7.2 |
| hub query (1,220 found) | 1,145 | 1,151 | 1,274 | 1,140 | 1,150 |
| insert / remove | 3.6 / 12.1 | 0.75 / 0.93 | 0.65 / 0.82 | 0.65 / 0.85 | 0.72 / 0.91 |

The grids win the main job by about six times on searches and five to fourteen on changes. The R-tree is a little faster on metro-wide queries and in the crowd.

The first guess was cells of 1.2 km, about a query's size. Larger ones are faster: time prunes within a cell almost for free, while each further cell costs a hash look-up and cache misses.

## The structure was not the cost of a hub query

At 3 million volumes every structure took about 1 µs for each volume found, against 70 ns for the exact test when all is cached. Reaching an outline takes dependent misses: handle, plan, volume, corners. A search now gathers 32 candidates and reads them ahead together (fd5ef14). Two runs each, side by side, in µs:

| | One at a time | In batches |
|---|---|---|
| 300,000: hub query | 35.5, 34.4 | 26.3, 24.3 |
| 3 million: query | 50.7, 52.4 | 26.2, 26.4 |
| 3 million: hub query | 834, 770 | 291, 281 |
| 3 million: a flight's volume | 2.15, 2.11 | 2.25, 2.24 |

## Cold caches

The figures above are for one index that has a processor's caches to itself. In a node, a search took about 1 µs a volume, nearly all of it waiting: for a cell, its keys, a page and its items, one after another. `BenchmarkIndex` in `internal/sim/traffic` shows the same, by replaying the scenarios' traffic through 15 copies in turn.

A search now goes in stages, each reading a batch ahead, and up to eight neighbouring volumes share one scan of a page (b49dcaf). Inserts and removals read ahead too. In one profile of each, searching for plans fell from 1.76 to 0.96 s, and changing the index from 1.48 to 0.96 s.

With the smaller plans below, and the changes in [ordered-step.md](ordered-step.md): f6e3b10 against a40519b's index, side by side on a busy machine, with three seeds. Both gave the same hash for every seed. Times are µs for each write or query.

| | Prepare | Apply | Background | Query | Bytes allocated |
|---|---|---|---|---|---|
| Peak, before | 12.2, 11.7, 12.6 | 7.1, 7.0, 7.2 | 5.6, 5.2, 5.7 | 31, 30, 33 | 4,930 |
| after | 9.5, 7.6, 7.7 | 7.2, 5.8, 5.7 | 5.7, 4.1, 4.2 | 17, 14, 14 | 3,120 |
| Corridors, before | 23, 29, 24 | 7.7, 9.8, 7.7 | 11, 14, 11 | | 8,290 |
| after | 19, 21, 15 | 7.8, 7.7, 6.0 | 11, 11, 8.6 | | 5,430 |
| 3 million volumes, before | 15.4, 14.9, 14.0 | 8.0, 7.8, 7.5 | 5.5, 5.4, 4.8 | 40, 37, 40 | 5,800 |
| after | 8.7, 9.8, 9.8 | 5.9, 6.6, 6.7 | 3.9, 4.5, 4.4 | 21, 22, 23 | 3,970 |

Looking up a batch's cells in one tight loop gained nothing (16.3 against 16.0 µs), and was not kept.

In whole pools the nodes' CPU fell by only about 4% (14.9, 15.2 and 14.0 cores, to 14.1, 14.7 and 13.4). `contested` p99 went from 111, 138 and 65 ms to 51, 36 and 58, since that pool is nearly saturated. With corridors, ordinary p99 did not improve (13.4, 11.8 and 11.8 ms, to 12.9, 11.7 and 14.4). The guess that the index causes that rise was wrong: a corridor's bytes are also parsed, signed, sent, synced and encoded.

## Smaller plans

A plan kept each vertex twice: as sent, and as a point of 24 bytes. It now keeps points only for areas and large polygons, and works the rest out for each test (c1a60e2). An index of 300,000 volumes fell from 95 to 67 MB, and a node at the peak from 317 to 280 MB resident. With everything cached, a test of two small outlines takes 106 ns where it took 55. In a node it saves a cache miss, and the time did not change beyond the noise. A query mostly needs only one corner, to see that a volume is inside its area (70fb526).

## What is left

A stored outline whose box holds the metro costs every volume an exact test, about 0.3 µs. Long diagonals are not free either: each that is alive in the same coarse cell costs a band test, about 2 ns, so 2,000 of them add 4.5 µs to every search, exact tests included. Cutting them into pieces would avoid that, at the price of removing duplicates from every answer; it was not built.
