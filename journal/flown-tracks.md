# Flown tracks

## The problem

Nodes kept only a drone's latest position, and after the landing that got 410. So a provider could not tell its regulator where a drone had been. A nation's largest provider takes 33,000 reports a second on three nodes, and keeping them must not delay a clearance.

## Options

| Design | Cost at that provider | Outcome |
|---|---|---|
| Every report, in a sorted file every 10 s at each node | 17 bytes and 400 to 500 ns a report, or 49 GB a day | Built in 0e65078e, and dropped. Nothing mended a copy, no backup had them, and after a restore a lost track read as a drone that had never reported |
| The same, with its own mending and shipping | The same | Not built. It is a second replication and a second backup |
| One record in the book at the landing | Least | Not built. A restart of the nodes in flight loses the whole track, and a day's survey has no bound in memory |
| A thinned piece a minute, in the book | 1.3 bytes a report, or 3.8 GB a day | Chosen |

The first design had ruled the book out, because every report would go through the log that a clearance waits for. That was the wrong guess. Thinning makes 33,000 reports into 550 records of 79 bytes, in three transactions a second. Copies, catching up, backups and restores then need no new rule.

Keys start with the time, and not the flight. The store then only appends, expiry is one range, and a search by time reads one range. A flight's track takes a seek for each five minutes of its flight.

## Thinning

Douglas and Peucker's method, with each report measured against where the line puts the drone *at that time*. Measuring only the distance from the line would drop a hover, and "where was it at 10:42" would be wrong by any amount.

| Fixes are out by up to | Bytes a minute, with the key |
|---|---|
| 1 m | 79 |
| 50 m, so that every report is kept | 494 |

Those are from `TestAMinuteTakesLittleDisk`, whose drone turns or stops every 20 s on average.

## Three nodes, one copy

Each report already goes to all of its provider's nodes. A piece is cut by the reports' own dates, so nodes that heard the same make the same bytes, under a key that has their digest. The leader writes its own, and the others write only what the book lacks 5 s later.

| Tried on paper | Why not |
|---|---|
| Cutting by the node's clock | A drone whose clock is 3 s slow has its reports race each cut, and every minute is stored three times |
| Keeping only the copy with the most reports | It may lack the one report that was outside the plan |
| Merging two copies' points into one line | One copy's stray point bends the other's straight minute, which breaks the stated error |

So a reader keeps both legs, unless one is within the tolerance of the other. That is why thinning has 2.4 m of the stated 5 m.

## Lost, or silent

Tracks no longer claim a silence, and the losses at the end of this page are mended: see [reports kept by their taker](reports-kept-by-their-taker.md).

A mark on each track that has been lost would need whoever loses it to know. So the proof is the other way round: a node vouches for a time once the book has all its pieces of that time, and any hole that nobody vouches for is lost. A restore, a cut, a crash of every node, expiry and the time before the gate all come out right by that one rule.

At first any pause in listening threw away the two minutes that a node had yet to vouch for. Every election would then have turned true silences into losses. A node now keeps each finished stretch, and drops them only if its book is replaced.

What it cannot see: a report that only one node heard, because the links to both siblings dropped it, is missing if that node then dies within 80 s.

## Conformance

The share comes from the timelines' states, as ASTM F3548 counts it, and not from each report's verdict. So silence counts against an operator, and no message between nodes has changed.

Reading a month of timelines when asked was not built. Flights expire after 30 days, so a month of 31 could never have been whole, and the largest provider has about 90 million flights in one. Adding each flight to a total as it closes needs "exactly once" through forks and restores. Adding up each hour from scratch needs nothing, since doing it twice gives the same.

## What it costs

The machine had a load of 60 to 100 on its 32 cores, so only processor time is given.

| Measure | Result |
|---|---|
| `BenchmarkReports` in `tracks`: 33,000 drones for 300 s, with thinning and encoding | 0.68, 0.75 and 0.61 µs a report, or about 2% of a core at each node |
| The same with a cosine for each point, and not for each run | 1.02 µs, in one run |
| `BenchmarkReports` in `api`: 1.1 million reports through HTTP with the client, with tracks | 30.2, 27.6 and 24.9 s |
| The same beside it, without | 30.4, 27.1 and 25.5 s |

Neither has the book's writes. Most of the rest is misses of the cache, in finding a flight's buffer.

### The peak

`bench peak --duration 25s` ran on 32 cores, in turn without tracks and with both tracks and `--ship`. The host was taken by others, so **the generator marked all six runs void**, and they do not show that the p99 is unchanged. That is still to be measured.

| In order | Seconds that the cores waited for the host | Clearance p99, ms | Nodes' cores |
|---|---|---|---|
| Without | 1,028 | 2,541, with 3,239 requests failed | 12.9 |
| With | 524 | 1,490 | 12.5 |
| Without | 438 | 250 | 13.5 |
| With | 295 | 126 | 14.6 |
| Without | 171 | 43.2 | 14.2 |
| With | 64 | 43.6 | 14.5 |

The wait follows the host, and not the build. The last pair's cores differ by 2%. Its second run had a calmer host and no better p99, so a cost in the tail is not ruled out. The first thing to look at is that a shipper reads the whole index twice every 3 s.

## A second tester

Two drones reported random places twice a second, one at its provider's three nodes and one at a rival. Every answered report was then looked for in the track.

- Two clean rolling restarts lost nothing.
- **Killing the nodes in turn lost five reports of each, and the tracks claimed to be whole.** Runs within 10 s of each other were chained into one leg, and losses were sought only between legs. A leg now ends at a time that no node vouches for, and the same stored data shows a lost gap of 3 s.
- The reports were lost although each node was ready before the next died. [The next section](#crashes-in-turn) has the fix.
- A loss of 2 s or less is still not shown. Nor, by the code, is one of under 10 s inside a piece, as when all nodes are briefly cut off from the rival that takes the reports.
- A regulator's token was sent to every route under `/v1`. It got 403 for every write that takes a credential but its own subscriptions, and saw no details or pass. Another operator got 404 or 403 for the track. No id or operator's name can begin with `=`.

## Crashes in turn

A restarted node did not get what its siblings held in memory, so each crash took away one of three copies for up to 80 s. Now a node that starts deletes a key that never has a record. Every node watches that key, and saves all that it holds. No stored format or message has changed.

| Option | Outcome |
|---|---|
| Save when a sibling dies | Not built. Tracks have no word of a death, and the burst would come during the election |
| Send the buffers to the node that returns | Not built. It needs a new message, and moves 2 kB a drone where a piece has 80 bytes |
| Empty the buffers when asked, as at a clean stop | Not built. Each node would cut at its own moment, and the minute would be stored once for each |
| Save copies when asked, and keep the buffers | Chosen. The usual pieces stay alike, and a reader lets them stand for the copies |
| Ask and answer in the turn of each second | Not built. A node is ready 0.5 s after its start, so three can crash within two turns. Both steps are tried every 50 ms |
| Also vouch for the time that was copied | Not built. A report that comes late could then be lost and called a silence. So a true silence just before crashes in turn reads as lost |
| Hold back `/readyz` until the siblings have saved | Not built. A clearance would wait for tracks, and for a sibling that may be dead. The moment that this leaves is a known issue |

A drone reported random places about twice a second to real processes. In each round its provider's three nodes were killed in a random order, each as soon as the last answered `/readyz`.

| Build | Rounds | Answered reports | Missing from the track |
|---|---|---|---|
| Without the ask | 2 | 27 | 23 |
| With it | 8 | 106 | 0 |

`TestCrashesInTurnLoseNothing` does the same on simulated time, with two nodes and with three. Every seed failed without the ask.

Each start costs about one more piece for each drone aloft. At 33,000 drones that is about 2.6 MB in 80 transactions, from each sibling that does not find them in the book already. Those figures are computed, and **the effect on a clearance's wait was not measured**. The track above had six legs, since no one node had heard a whole minute.

### Losses that are still not marked

No simple rule was found, so all three are [known issues](../docs/known-issues.md).

- **2 s or less.** Counting every unvouched moment as a loss was tried, and marks it. But an election then turned a true silence of 21 s into a loss, and a node that had just restarted called the time since the last report lost. Nodes look only once a second at whether they listen.
- **Under 10 s inside a piece.** Thinning has dropped the times of the reports, so a reader cannot see the hole. Ending a run wherever the node did not listen would store the minute again for each node at each election. It would still miss a cut from one rival alone.
- **Heard by one node.** Its siblings listened all the while, and vouch for that time.

The last two need each node that takes reports to number its messages, so that a listener vouches only for times with no number missing. That changes the message between providers.
