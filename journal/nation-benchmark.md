# The benchmark of a nation

## The problem

The peak is one metro, shared evenly by five providers, each of which files the flights of its own region. A real pool is national, its providers are very uneven and present in many metros, and it has thirteen reports for each write.

## One generator, with the peak as a country of one metro

A second generator for the nation would have needed its own operators, parts and checks. Instead a country is a list of metros, with each provider's share of each. A metro has its own flat map and its own planner, so the forty are drawn side by side. The peak's writes for a seed stayed the same. Its queries changed, since each provider now has its own stream of them.

A metro's area is in proportion to its traffic, so all are equally dense. With metros of one size, the small ones would have had empty answers and no near misses. Corridors between metros are drawn by the metro at which they end, unaware of the other's flights. Any clash is a true refusal, and the checker treats it so.

The weather hold is planned like any change: each flight keeps its route, and is put off by half an hour or by as many more slots as it takes to be clear. Moving all flights of an area by one delay would have had them refuse each other, and a refusal costs the pool less.

## Regions

A region is one polygon, which must lie within 1,500 km of its first vertex. So it cannot follow a provider's metros.

| Option | Result |
|---|---|
| A region round one metro for each provider | Not built. 25 of the 40 metros would have no custodian |
| An even grid | Not built. Borders would miss most metros, and no flight would cross one |
| Cuts moved to the nearest metro's middle (kept) | With 15 providers, borders run through 29 metros, and 3.8% of plans crossed in one small run. The peak has 20% |

An outline starts in the middle of a long side, which lets a tile be nearly twice as long. Seven providers then cover every metro; five cover 37, and three cover 16. The first way of shrinking a tile that was too large took as much from each side, and left a lone provider with no metro at all.

When a provider can have several polygons, its region should follow its metros, and the share of crossings should be set again.

## What only showed at size

- Streams were opened one after another. 400 took 13 s at a round trip of 30 ms, and the nation has 4,000. They now open together.
- The fleet's clock starts with its launch. With 100,000 drones about a thousand steps a second fall due while the launch goes on, and they would all have left as the run began, in any order. The parts now meet once more, and catch up first. This was found by arithmetic.

The largest run so far is scale 0.06, with 6,000 drones on four nodes, and it had no wrong answer. It was void, on a machine at a load average of 114.
