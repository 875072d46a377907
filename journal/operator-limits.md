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

## The finer rules, and their reasons

- A flight with a priority above 0 may go a quarter past `held_km2_hours`, `flights`, `stored_mib` and `filed_mib_per_day`, so ordinary flights cannot use up the room for emergencies. A drone in the air has that room in `filed_mib_per_day` too.
- If `flights` is raised, the defaults of `stored_mib` and `filed_mib_per_day` rise in proportion.
- What has been filed drains away at the limit's pace. Filings count against that from when they begin, at all of the provider's nodes.
- The details of a filing that is refused, fails or is a repeat stay on disk for about half a minute. Each node allows an operator 32 MiB of those, and 1 MiB more a second. Past that, a filing with over 1 KiB of details gets 429, unless it is a repeat or a dry run clears it. Past 64 MiB it gets 429 even then. Emergencies and drones in the air have the same room apart.
- A subject of the ASTM F3548 API is the operator `f3548:SUBJECT`. It may be a whole USS, so its `held_km2_hours` is 5,000 by default, beside the usual `stored_mib`. It can be given `volume_km2`, `flights`, `subscriptions`, which counts explicit ones, and `requests_per_second`, which counts at its own provider's nodes. It can also be suspended. From pool version 5, its constraints have a room of their own, of `stored_mib`. They count for nothing else. Off-nominal intents count for `stored_mib`, and may go a quarter past it; an intent in the air can always add 16 KiB to its plan. Off-nominal sky has a room of its own, of `held_km2_hours` and 100 km²·h more, and only what overflows that counts. Its live intents are listed, found and cancelled as flights, under their own ids; one that has been cancelled is then not found, though the cancellation can be repeated for an hour. If it was in the air or off nominal, what it would have held in the next ten minutes stays as a hazard until then. That blocks a new intent under the same id too.
- A lower limit cancels nothing. An operator that is over one can still make a change that takes no more. Every change takes more of `filed_mib_per_day`, so lowering that cuts the count to at most an eighth above it, which leaves room for a drone in the air.
- A filing counts from when it begins, at all of the provider's nodes. If it gets no verdict, or its node dies, it counts for 20 s. One with no verdict also counts towards `filed_mib_per_day`.
- While an operator is under three quarters of each limit, a node that it uses sets aside a 64th of them, so that its filings need not wait for the node's siblings. The node gives that back as soon as a filing needs it. If a filing there got no verdict, that takes up to 40 s, and an ordinary filing that needs this room gets 503 meanwhile. An emergency, or a change for a drone in the air, takes the room after 1 s. From pool version 6 so does any filing, if the node has died or says nothing. The operator may then pass its limit by what that node still had under way.
