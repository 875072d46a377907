# Readers match for themselves

The feed's own turns and grids were later replaced by admission's and the index's: see [scale-out.md](scale-out.md#events).

## The problem

One dispatcher matched every change against every subscription that had a reader, under one lock. An operator with 2,000 metro-wide subscriptions on 100 streams took its provider's p99 to 3.4 s, and another operator's event took 18 s. With 50,000 subscriptions on one stream, that event had not come in 20 s. A second path already existed, in which a reader that had fallen behind matched for itself.

## Options

These were weighed on paper, at 1,500 changes a second. Only the last was built.

| Design | The catch |
|---|---|
| Limits on subscriptions alone | A provider may lift them, and the peak's own five streams follow 2,000 each |
| A dispatcher for each operator | 10,000 small operators each search for every change: about 20 cores |
| One for the small and one each for the costly | A threshold to tune, a move between the two, and the path for readers that are behind as a third |
| Each reader matches for itself, and the dispatcher only wakes those near a change | Two streams with the same subscriptions match twice, at their own operator's cost |

The last deletes the hints, their bounds and the two paths. The dispatcher's work is a look-up of each changed volume's cells, 1.2 km wide. A reader that watches over 64 cells is woken for every batch instead of being listed, so nothing shared grows with subscriptions. Matching and encoding run in turns: one at a time for an operator, and on half of the processors at most.

The matcher no longer uses the index's `space` package, whose empty tables would take a few kB for each of 25,000 readers.

## Matching at scale

A change concerns about 50 of a provider's 40,000 subscriptions at scale 20. **The guess** was that the exact tests' arithmetic was the cost. The profile showed their cache misses: each area is four pointers deep. `geo.Rough` keeps, beside each site, one rectangle or circle well inside the area and one well round it, and leaves only the band between them to the exact test.

`BenchmarkMatch`, in µs a change, one run each, on a machine whose load average was 70 before and 170 after:

| Scale | Exact tests | With `geo.Rough` |
|---|---|---|
| 1 | 12 | 6.6 |
| 10 | 75 | 25 |
| 20 | 117 | 36 |

The second column's schedule was shorter, with about as many matches a change. Sharing one stream's matching among siblings was not built, and no stream was run at scale 10 or 20.

## Result

`airpact bench neighbours --nodes 1`, one run each, on a 32-core machine at a load average of 14. Other operators' waits, in ms:

| Case | Event p99 before | Event p99 | Clearance p99 | Node, MB |
|---|---|---|---|---|
| `wide-subscriptions` | 18,000 (one event) | 42 | 17 | 238 |
| `many-subscriptions` | over 20,000 (one event) | 23 | 58 | 298 |
