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

## What is left

A search at 3 million volumes takes over twice the microsecond aimed for. Long diagonals are not free either: each that is alive in the same coarse cell costs a band test, about 2 ns, so 2,000 of them add 4.5 µs to every search, exact tests included. Cutting them into pieces would avoid that, at the price of removing duplicates from every answer; it was not built.
