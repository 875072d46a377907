# What the fixes after 89deb96 cost

Each pair of commits ran `airpact bench peak --duration 8s --round-trip 30ms` in turn, three times each, with a new seed for every run. The peak is uneven: it has hubs, corridors and 2,500 drones. The 15 nodes and the generator shared one virtual machine of 32 AMD EPYC cores, whose host had other tenants. No run had a wrong answer or a failed request.

Waits are in milliseconds. A run marked * is void, since the generator was late. Nearly all are, so only a large cost could have shown.

| Fixes | Commit | Ordinary median | Clearance p99 | Query p99 | Report p99 | The nodes' cores |
|---|---|---|---|---|---|---|
| None | 89deb96 | 51.5*, 51.1*, 50.7 | 63, 61, 59 | 46, 43, 43 | 52, 52, 51 | 14.7, 14.0, 13.5 |
| All together | 106a5921 | 52.2*, 51.6*, 51.5* | 65, 69, 62 | 46, 44, 43 | 53, 52, 52 | 14.7, 13.9, 14.1 |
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

Together the fixes add 0.5 to 0.8 ms to the median, and 2 to 8 ms to the worst class's p99. The host starved the second and third pairs, so those show nothing.

## A wrong guess

The fourth pair first looked like a cost of the drones' fixes, and the fifth like one of replication's. But 0a8cf9b0 was slow in one pair and quick in the next, and the build with both was quick. Runs take about 30 s, so every other one can have the turn of a minute in its timed load, when each node cuts a page of history. That is an inference, since those pairs did not record their times. The first pair kept clear of the turn. What the turn costs, before and after these fixes, has not been measured.

## Not timed apart

These lie on the path of a filing, a query or a report, and are only in the total: admission at an overload's onset, the record of a refused change, reports with a replaced pass, and the later fixes to places and take-offs. The peak sends no mission file, no login and no F3548 request, so the fixes to those were not timed.
