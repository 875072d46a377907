# What the fixes after 34ed3f93 cost

Many of the fixes lie on the path of a filing, a query or a report: a digest of each request, a record for each source, shares of alarms, and a file that takes each report before its answer. They were timed together, and not singly.

Each comparison ran `airpact bench peak --duration 45s` on a fresh machine of 32 cores, with the two builds in turn and a new seed for each pair. Every answer was checked. No run was void, none was wrong, and no request failed.

## With a round trip of 30 ms

| | 34ed3f93 | 3a725628 |
|---|---|---|
| Clearance p99, ms | 65.8, 59.7, 59.5 | 57.8, 59.7, 59.2 |
| An ordinary filing's median, ms | 51.8, 51.2, 51.2 | 51.2, 51.4, 51.4 |
| Its p99, ms | 63.0, 57.4, 57.3 | 57.8, 58.1, 58.3 |
| Query p99, ms | 44.3, 40.3, 40.5 | 40.8, 40.7, 41.0 |
| Report p99, ms | 54.3, 53.0, 52.9 | 53.1, 53.2, 53.3 |
| Cores | 12.9, 11.6, 11.7 | 12.2, 12.3, 12.4 |
| Largest node, MB | 449, 475, 477 | 499, 468, 508 |

The host held back the earlier build's first run. In the other two pairs, the fixes cost 0.2 ms at the median, up to 1 ms at an ordinary filing's p99, and about 0.7 cores. We have not found which fix takes those.

## With no delay between providers

The later build, 5c0216e4, had most of the fixes, but not those to ways out and forks, or the write before a report's answer.

| | 34ed3f93 | 5c0216e4 |
|---|---|---|
| Clearance p99, ms | 20.6, 14.4, 17.0 | 16.5, 18.7, 19.7 |
| An ordinary filing's median, ms | 6.4, 6.1, 6.0 | 6.4, 6.1, 6.8 |
| Query p99, ms | 14.2, 10.2, 10.0 | 10.7, 10.1, 12.3 |
| Report p99, ms | 14.5, 10.2, 10.0 | 10.9, 10.1, 12.7 |
| Cores | 14.8, 13.9, 13.9 | 14.7, 13.9, 14.5 |
| Largest node, MB | 500, 446, 474 | 493, 456, 485 |

No difference shows beyond the spread. In the later build's third run, the machine waited 39 s for its host's processors, against 2 to 17 s in the others.

## Scripts of earlier bugs that need another set-up

At 3f7d39a1, 377 of the 383 scripts of earlier bugs passed. Five of the rest are in the last two rows below. `history-certifies-undone-flight` failed in its set-up beside 13 other scripts, since a seat had moved, and then passed three times. Why the seat moved was not traced.

| Script | Why | Its fitted copy |
|---|---|---|
| `detour-moves-a-leg-that-sprays-or-films`, `exit-drops-the-routes-margins`, `second-exit-crosses-the-missions-fence` | Their ArduCopter missions set a speed only before the first waypoint, and now get 400 | Adds `speed_m_s`, and passes |
| `refiled-orders-depart-in-the-past`, and three of the bridge's, such as `cancelled-drone-flies-out-of-its-hazard` | Their lines give no ground, and now get 400 | Adds `ground_elevation_m` at the pad's level, and passes |
| `keyed-retry-is-refused-what-it-did` | It demands that a repeated activation get its first answer after a change of plan, which is the unsafe one | None. It must demand 412 |
