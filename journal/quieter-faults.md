# Making fault runs find what they had missed

## The problem

Random runs were clean while a pool could be founded twice, lose a book to three flipped bits, and give away the sky of a drone in the air. The runs were not wrong about what they drew. They harmed at most two nodes, booted everything within a second, never changed the charter, and had no drone that reported.

## Scripts with random parts

A second founding needs five seats to have moved, those five nodes to be wiped, and them to meet alone. Independent random faults would reach that almost never, so `mirrors` is a script whose choices are drawn: how many are wiped or rolled back, and whether a power cut or a partition leaves them alone. The round's other faults fall on top. `clock-relay` and `rot` are scripts in the same way.

Each was run against the nodes of v0.3.0:

| Fault | Seed | Result |
|---|---|---|
| `mirrors` | 2: five wiped, power cut | `durable` broken 10,745 times, `exclusive` 41 |
| `mirrors` | 3: five wiped, partition | `durable` 20,525, `exclusive` 80; no progress 45 s after the heal |
| `mirrors` | 1 and 4: one and three wiped, the rest rolled back | Passed. So two draws in three wipe all five |
| `rot` | 1 | Books came back empty: 4,399 valid credentials got 401 |
| `clock-relay` | 3: +90 s | 304 valid plans were "wholly in the past". Seed 1 drew ±3 s, and passed |
| `twins` | 1 | `durable` 5,211, `exclusive` 35 |
| `bench aloft` | 776144205 | `keeps its sky` 115 times in 8 s |

## A rule for drones in the air

The first wording was "nobody is cleared at a drone's last reported point for five minutes". That is false of every drone that flies as planned: three seconds after a report it is elsewhere, and the volume behind it is rightly free. So a place is watched only while none of the drone's own volumes, from the report until the rival's clearance, lies elsewhere, or if the report was outside the plan. That covers the last volume, overdue and silent drones and cancellations, and the load flies just those seconds, with a rival asking for the place twice a second. A drone that falls silent in mid-route is watched again after 65 s, by when its link counts as lost.

The rule found a hole in the new code at once, in six runs of six: when the pool was stalled across the end of a drone's plan, a rival was cleared at the drone in the first half second after it came back. No run without faults showed it. The same runs found nodes that panicked when their book's cache met a write error.

A plan may now be granted without the part that has passed. The checker knew a version by a hash of its whole plan, so it now works out the cut from the answer. For a version that was seen only in a query, and whose first volume was not, the cut cannot be known, and the version counts as "may overlap" and never as "must".

## Two tiers

Judging a fork exactly would mean finding which answers belong to which branch, and queries do not say. Instead, while twins run and any answer admits to `majority`, only certified answers keep their outcome. The price is that reads in those seconds are not judged, and the report says how many. If no answer says `majority`, as when the honest providers can all hear each other, nothing is set aside. An old build, which names no tier, is therefore judged in full.

A run with nothing but twins, back to back, judged 214 queries and set 2,214 reads aside. So by default twins wait for the last third of a run, and each is preceded by two quiet seconds of certified answers for it to threaten.

## What is not drawn

Providers are not admitted or removed during a run, and a retired node is replaced only from a whole pool, as the manual asks. Power is not cut in the moment of a retirement.
