# What the fixes after 89deb96 cost

Each pair of commits ran `airpact bench peak --duration 8s --round-trip 30ms` in turn, three times each, with a new seed for every run. The peak is uneven: it has hubs, corridors and 2,500 drones. The 15 nodes and the generator shared one virtual machine of 32 AMD EPYC cores, whose host had other tenants. No run had a wrong answer or a failed request.

Waits are in milliseconds. A run marked * is void, since the generator was late. Nearly all are, so only a large cost could have shown.

| Fixes | Commit | Ordinary median | Clearance p99 | Query p99 | Report p99 | The nodes' cores |
|---|---|---|---|---|---|---|
| None | 89deb96 | 51.5*, 51.1*, 50.7 | 63, 61, 59 | 46, 43, 43 | 52, 52, 51 | 14.7, 14.0, 13.5 |
| All up to then | 106a5921 | 52.2*, 51.6*, 51.5* | 65, 69, 62 | 46, 44, 43 | 53, 52, 52 | 14.7, 13.9, 14.1 |
| Before | 0df1ef5b | 65*, 87*, 60* | 144, 189, 88 | 104, 146, 63 | 106, 146, 66 | 14.5, 14.0, 14.5 |
| A flight's name is saved before its commit | 0e6f652c | 66*, 73*, 53* | 202, 145, 68 | 161, 91, 47 | 155, 91, 53 | 14.6, 15.0, 15.5 |
| Before | 0e6f652c | 95*, 71*, 53* | 210, 133, 95 | 147, 76, 62 | 147, 78, 63 | 14.9, 15.4, 14.3 |
| News beside a swarm | 695c5efe | 56*, 400*, 64* | 108, 1,154, 106 | 73, 1,792, 67 | 71, 1,097, 69 | 14.9, 12.2, 13.9 |
| Before | 021f0196 | 52.0*, 51.7*, 52.6* | 67, 75, 65 | 46, 44, 44 | 53, 52, 53 | 15.5, 14.4, 14.9 |
| Reports' order, places and pool time | 0a8cf9b0 | 51.7*, 53.9*, 55.9* | 95, 271, 345 | 44, 229, 259 | 52, 182, 186 | 14.1, 17.8, 18.0 |
| Before | 0a8cf9b0 | 52.0*, 51.1, 51.7* | 67, 61, 65 | 46, 42, 44 | 53, 52, 52 | 15.0, 13.3, 14.5 |
| Replication | ecd8d5a8 | 52.5*, 51.5*, 52.9* | 331, 132, 325 | 330, 103, 287 | 256, 105, 218 | 16.4, 14.2, 16.7 |
| Before | 40b5c0ae | 51.6*, 51.4, 51.5 | 68, 62, 60 | 45, 43, 42 | Not kept | Not kept |
| The checks of grants | 338d3d56 | 51.3, 51.5*, 51.4 | 104, 70, 64 | 42, 43, 43 | Not kept | Not kept |
| Before | 31701ff5 | 54*, 374*, 52* | 823, 738, 103 | 811, 1,426, 65 | 762, 586, 68 | 14.8, 12.4, 14.2 |
| Closed pads, racing imports and the end of an overload | c89862e0 | 129*, 52*, 52* | 374, 65, 83 | 277, 46, 59 | 290, 53, 59 | 13.4, 14.4, 14.0 |
| Before | c89862e0 | 52.4*, 51.5*, 51.4 | 100, 66, 84 | 47, 43, 43 | 54, 52, 52 | 15.4, 13.6, 13.8 |
| Ways out, and keyed repeats | bc67f56f | 51.9*, 51.3*, 51.7 | 68, 62, 63 | 46, 43, 43 | 53, 52, 52 | 14.5, 13.7, 14.5 |
| Before | 14e76f1b | 69*, 54.7*, 52.1* | 158, 81, 64 | 91, 53, 44 | 92, 57, 53 | 16.0, 15.1, 14.7 |
| History through stalls, and unset clocks | 6443e128 | 66*, 51.9*, 51.6* | 109, 61, 63 | 71, 44, 43 | 76, 53, 52 | 15.2, 14.5, 13.9 |
| Before | a6b40784 | 53.5*, 52.7*, 53.7* | 81, 67, 100 | 54, 47, 47 | 57, 54, 55 | 16.1, 14.8, 15.1 |
| Lingering drones and doubtful reports | a673aad6 | 52.7*, 53.6*, 54.8* | 75, 71, 96 | 51, 49, 52 | 55, 55, 58 | 15.6, 15.5, 14.8 |
| Before | a3e4c666 | 52.0*, 52.0*, 51.7* | 78, 66, 69 | 52, 45, 44 | 55, 53, 52 | 15.3, 14.6, 14.2 |
| Forfeits, slow seats, and a tier that outlasts a kill | ca7e64be | 51.5*, 51.5, 51.6* | 62, 101, 63 | 43, 42, 43 | 52, 52, 52 | 14.2, 14.4, 14.3 |
| None | 89deb96 | 52.5*, 51.5*, 51.2* | 71, 64, 78 | 50, 45, 45 | 55, 52, 52 | 15.1, 14.3, 14.1 |
| All together | 8350fe6f | 52.7*, 55.0*, 53.1* | 82, 86, 73 | 54, 59, 48 | 56, 62, 55 | 15.7, 15.6, 15.0 |

By the last pair, the fixes together add 0.1 to 3.5 ms to the median, 3 to 14 ms to a query's p99, and 0.5 to 1.3 cores. The largest node took 449 to 477 MB, against 374 to 390. Much of that memory shows in the pair on lingering drones, with 412 to 474 MB against 396 to 413. The host starved the second, third and seventh pairs, so those show nothing.

The second sync of a log with one node was timed with `--nodes 1 --scale 0.2 --sync 3ms`, at a3e4c666 and 30571657. All six runs are valid. The ordinary median stayed at 54.5 to 54.9 ms, and the worst class's p99 rose from 66, 63 and 64 to 71 in each run.

Later fixes were timed in the same way.

| Fixes | Commit | Ordinary median | Clearance p99 | Query p99 | Report p99 | The nodes' cores |
|---|---|---|---|---|---|---|
| Before | 710e996c | 51.4*, 51.6*, 51.9* | 66, 62, 66 | 47, 43, 46 | 52, 52, 53 | 14.5, 14.2, 14.4 |
| A drone's last word, exact windows, closed pads and late reports | 7acfea5a | 51.4, 51.6*, 51.3 | 61, 61, 60 | 43, 42, 42 | 52, 52, 52 | 13.7, 14.2, 13.7 |
| Before | 1df28bde | 256*, 390*, 51.7* | 858, 1,082, 64 | 1,481, 1,641, 44 | 716, 801, 53 | 14.9, 17.3, 14.2 |
| Refused filings' drafts, and the daily limit | b9ad25e4 | 167*, 202*, 100* | 403, 550, 560 | 650, 843, 544 | 316, 422, 468 | 13.9, 14.1, 14.6 |
| Before | bd6bc1fc | 54.8*, 52.8*, 51.9* | 80, 65, 64 | 54, 47, 44 | 58, 54, 52 | 16.5, 15.8, 15.0 |
| Those, with ordinary keys, dated holds, brief flags and missed withdrawals | b29d921d | 54.4*, 52.3*, 52.0* | 78, 65, 67 | 52, 46, 44 | 57, 53, 53 | 15.7, 15.5, 15.2 |
| None | 89deb96 | 51.1*, 52.1*, 51.9* | 62, 75, 64 | 45, 54, 47 | 52, 58, 54 | 14.8, 14.1, 14.5 |
| All together | 5abfe5bc | 55.5*, 53.1*, 54.9* | 91, 70, 76 | 60, 49, 52 | 66, 55, 58 | 16.0, 15.2, 15.9 |

The host starved five runs of the second pair, so it shows nothing. The first and third show no cost. In the last, the largest node took 455 to 473 MB, against 381 to 393.

The last fixes were timed in the same way. The second pair ran with the new build first.

| Fixes | Commit | Ordinary median | Clearance p99 | Query p99 | Report p99 | The nodes' cores | Largest node, MB |
|---|---|---|---|---|---|---|---|
| Before | 29291334 | 51.7*, 56.5*, 52.2* | 64, 82, 100 | 46, 55, 44 | 53, 60, 53 | 14.9, 14.9, 14.9 | 400, 408, 409 |
| Repeated and shared reports, cut pads, `may_outrank` and forgotten keys | 71385a5e | 55.9*, 53.8*, 52.2* | 130, 77, 64 | 71, 51, 45 | 74, 56, 53 | 16.7, 15.7, 15.2 | 472, 459, 452 |
| Before | 29291334 | 57.4*, 56.0*, 54.0* | 93, 76, 72 | 57, 53, 49 | 62, 59, 56 | 14.7, 14.7, 14.9 | 448, 405, 404 |
| Those, with hopped drones, windows over places and last words | 712e2db7 | 69.8*, 54.5*, 52.4* | 168, 81, 66 | 84, 52, 44 | 87, 57, 54 | 15.7, 14.5, 14.5 | 398, 397, 402 |
| None | 89deb96 | 52.4*, 86*, 53.4* | 80, 422, 79 | 54, 352, 58 | 56, 341, 59 | 16.1, 13.5, 15.2 | 390, 383, 471 |
| All together | efa34c53 | 108*, 65*, 155* | 224, 94, 342 | 156, 67, 227 | 158, 71, 229 | 14.5, 16.4, 13.3 | 425, 393, 410 |
| None | 89deb96 | 51.1*, 50.5, 50.8 | 61, 61, 63 | 46, 43, 42 | 52, 51, 52 | 14.7, 13.1, 13.6 | 387, 380, 382 |
| All together, as v0.5.0's nodes run | 2c99be4c | 51.2*, 53.5*, 51.8* | 61, 79, 69 | 43, 52, 47 | 52, 56, 53 | 13.7, 16.7, 14.9 | 410, 470, 472 |

The host starved four runs of the third pair, three of them the new build's, so it was run again. In the fourth, the new build's medians are 0.1 to 3.0 ms above those of the runs before them. Its generator was late in all three, and 89deb96's in one. The largest node's memory varies by 80 MB between runs of one build, 89deb96 included, so these runs do not settle that cost.

## A wrong guess

The fourth pair first looked like a cost of the drones' fixes, and the fifth like one of replication's. But 0a8cf9b0 was slow in one pair and quick in the next, and the build with both was quick. Runs take about 30 s, so every other one can have the turn of a minute in its timed load, when each node cuts a page of history. That is an inference, since those pairs did not record their times. The first pair kept clear of the turn. What the turn costs, before and after these fixes, has not been measured.

## Not timed apart

These lie on the path of a filing, a query or a report, and are only in the total: admission at an overload's onset, the record of a refused change, reports with a replaced pass, the later fixes to places and take-offs, and timelines' looks for brief flags. The peak sends no mission file, no login and no F3548 request, so the fixes to those were not timed. Nor were reads under `certified_only`, writes in a pool of one, filings with `may_outrank`, or the bridge and the clients' token functions.
