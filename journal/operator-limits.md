# Limits for each operator

Filings at several nodes are now ordered by holds in the book: see [the rounds in series](rounds-in-series.md).

## The problem

One operator could book every region for 31 days, and its provider could neither see whose that was nor cancel it. Forty-four bookings in mid-Atlantic used up the provider's quota, and its emergency then got 403.

The index knows what each flight holds, but must not learn which flights share an operator. The book knows whose each flight is, but not whether it was cleared.

## Options

Only the last was built. The others were dropped on the argument given.

| Option | Why not |
|---|---|
| An account for each operator in the index, under a hashed name | Rivals could tell which flights share an operator |
| A counter in the book, charged before the commit | Exact, but a clearance would wait for the book's sync before the pool's. An operator's filings would queue on one record, and a crash between the two logs would leak a charge |
| A fixed share of each limit for each node | An operator that uses one node would get a third of its limit |
| **Each node joins its own index and book, in memory** | |

## The choice

Each node notes which of its provider's flights have changed in either log, and recounts those before a filing and every 50 ms. A filing counts from its start, so any number at one node cannot pass a limit together. Filings at several nodes within the same few milliseconds can, by what is under way; the provider's quota in the index is exact, and bounds that. Before it refuses, a node takes the index's barrier and counts again, so a cancellation elsewhere never causes a false refusal. Nothing is stored, so nothing can drift or need repair.

`BenchmarkChange` gave 54 to 66 µs for an operator with limits, and 51 to 58 µs for one without (four runs each, on a busy machine).

## The defaults

At scale 0.1 a provider held 4.7 to 5.8 km²·h in about 6,000 volumes. That makes a delivery about 0.01 km²·h, and scale 20 about 1,100 for a provider, by extrapolation. An operator's 1,000 km²·h is thus some 100,000 deliveries.

That limit alone would still let an operator book one of Larkmoor's regions for twenty minutes, so there is also one on the area of a volume. It is on the largest volume and not on their sum, because a survey that is cut into time slices repeats one outline many times.

A provider's default was 5,000,000 km²·h, which is all of Larkmoor for two weeks. It is now the pool's area for six hours, worked out when the pool is founded, so that the charter still states a plain number.

Room for emergencies is a quarter added above a limit, and not a share kept below it. An existing pool's ordinary flights then lose nothing, and the stated number stays the one that most requests meet.
