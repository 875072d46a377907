# Measuring a bad neighbour

## The problem

One operator could stop, slow or crowd out the rest in fifteen known ways, each found with a throwaway script. The fixes needed one benchmark that shows all of them on the old code, so that a good figure on the new code means something.

## What was chosen

- **A fresh pool for each case.** One long run with a phase for each was not built: a case that stalls the pool for 17 s, or leaves 4 GB behind, would be charged to the next. It costs about ten seconds of start and preload a case.
- **The neighbour has no limits of its own**, except in the three cases that test limits. With the default limits, most cases are refused at the door, and the run would say nothing about the ordered step or admission.
- **One shape for three cases.** A square is cut along a wavy diagonal; the neighbour holds one half in layers, and ordinary flights the other in slots. The halves share a bounding box, so no box test separates them. `layers` and `border` are two points in that family, and `shapes` draws others.
- **The neighbour may be refused, and may not be failed.** Any 4xx is fine. A 5xx, or a wait over 5 s, is the node's fault.
- **The checker remembers how the last 64 pairs of outlines met.** Its overlap test is quadratic in vertices, and `border` has 7,750 pairs of 600-vertex outlines in each request. No case took more than 1.2 s to judge.

## On v0.3.0

Five nodes, scale 0.2, 10 s, one run each, on 32 cores that were busy with other work (load average 9 to 20, and about 60 for `window` and `ocean`). Milliseconds.

| Case | Others' write p99 | Event p99 | Emergency p99 | Node MB |
|---|---|---|---|---|
| `none` | 15 | 23 | 14 | 196 |
| `layers` | 38,536 requests failed | | failed | 260 |
| `standard-layers` | 42,714 failed | | failed | 268 |
| `border` | 499 | 143 | 341 | 239 |
| `shapes` (72 layers of 120 vertices, 944 slots) | 1,573 | 816 | 1,758 | 234 |
| `window` | 152 | 53 | 187 | 296 |
| `dry-runs` | 1,437 | 434 | 6,922 | 666 |
| `routes` | 476 | 181 | 458 | 393 |
| `plan-files` | 1,928 | 1,183 | 1,887 | 4,394 |
| `repeats` | 8,385 | 22 | 6 | 249 |
| `wide-subscriptions` | 743 | 3,176 | 881 | 2,338 |
| `many-subscriptions` | 7 | 5,782 | 9 | 348 |
| `standard-subscriptions` | 179 | 71 | 185 | 470 |
| `uploads` | 23 | 24 | 3,878 | 198 |
| `headers` | 374 | 181 | 619 | 3,517 |
| `region` | a region was cleared for a month | | | 194 |
| `ocean` | 40 failed | 22 | 15 | 197 |
| `hazard` | 6 | 22 | 98 refused | 194 |

## What failed first

- `window` began as a circle of one minute, and cost the others nothing (6.5 ms): the sweep leaves a short plan's obstacles behind quickly. A circle of a day, down to the ground, meets every flight at every delay.
- `ocean` began by filling the quota once, and nothing failed, presumably because the peak's own cancellations made room. It now takes whatever is freed, ten times a second.
- `uploads` and `many-subscriptions` barely move the others' writes. They show only in the emergency's route and in events, which is why those have columns.
- `border` and `shapes` were measured above with plans of a month. Once a provider's quota followed from the pool's area, such a plan got 403, and the case passed while testing nothing. A plan now lasts only as long as the slots beside it, and the case fails if it is refused at the door.
- Once the pool accepted every change of the `layers` flight, judging that case took 30 s: the checker visits 40 million pairs of volumes for each.
