# The figures of the release

> A record of 0e65078e, which was [set aside](work-set-aside.md). Its figures are not of any release.

These are all the runs behind that commit's page on performance. They are of 7abec187, built with `CGO_ENABLED=0`, under `ulimit -n 20000`, on virtual machines of 32 AMD EPYC cores. Waits are in milliseconds, and * marks a void run. No answer was wrong. No request failed, except where this page says so.

    airpact bench ARGUMENTS --round-trip 30ms --duration SECONDSs --seed SEED --json

## The peak, and earlier versions

Three rounds ran on one machine, each in the order of this table. The seeds were 59871, 59454 and 87833 for the first four rows, and 6144, 23332 and 4633 for the rest.

| Arguments | Seconds | Ordinary median | Clearance p99 | Query p99 | Report p99 | Cores |
|---|---|---|---|---|---|---|
| `peak` | 20 | 51.4*, 50.6, 50.8 | 67.7*, 58.2, 58.2 | 47.4*, 41.7, 41.9 | 57.5*, 53.1, 53.7 | 15.27, 14.21, 14.32 |
| `shift` | 20 | 50.8, 50.8, 50.8 | 58.6, 59.8, 58.6 | 41.9, 42.6, 42.2 | 53.9, 55.5, 53.7 | 14.66, 14.66, 14.47 |
| `city` | 20 | 51.0, 50.8, 51.1* | 60.9, 58.0, 59.7* | 42.5, 42.4, 43.5* | 53.8, 53.7, 54.0* | 15.06, 14.80, 15.00 |
| `detours` | 20 | 50.9, 50.7, 50.7 | 58.5, 59.8, 91.1 | 42.0, 42.4, 43.4 | 54.0, 54.1, 54.5 | 15.36, 15.20, 14.88 |
| `peak --bare --client plain --binary` fc12a98 | 8 | 52.6*, 52.1*, 51.4 | 74.5*, 61.4*, 67.5 | 60.4*, 47.1*, 46.1 | | 20.29, 19.90, 19.82 |
| The same with 280435f | 8 | 59.5, 61.4, 59.1 | 76.5, 82.5, 80.1 | 46.7, 48.8, 47.1 | | 16.79, 17.30, 16.58 |
| `peak --bare --client plain` | 8 | 50.9, 50.8, 50.6 | 64.5, 57.9, 57.4 | 42.8, 42.7, 42.0 | | 14.35, 14.01, 13.32 |
| `peak --bare --binary` 280435f | 8 | 58.1, 57.4, 56.5 | 82.9, 78.4, 72.2 | 46.3, 48.3, 45.4 | | 11.90, 11.38, 10.97 |
| `peak --bare` | 8 | 50.4, 50.3, 50.2 | 56.2, 55.6, 56.2 | 40.7, 40.0, 40.7 | | 9.98, 9.73, 9.32 |

The 15 idle nodes of `airpact up` took 0.77, 0.77 and 0.78 cores, over 5 s. etcd ran in these rounds too, but the script that read the results lost its figures. It ran again among the next runs, as `go run -C bench/etcd . --duration 8s`: 9.66, 9.88 and 9.95 cores, with a put's p99 of 8.3, 8.7 and 7.6, and a get's of 11.6, 11.6 and 10.3.

## The other scenarios

These ran on a second machine. There was no time for three runs of each.

| Arguments | Seconds | Seeds | Ordinary median | Clearance p99 | Query p99 | Cores | Its own figure |
|---|---|---|---|---|---|---|---|
| `peak --client plain` | 6 | 30204*, 21373*, 4130 | 53.0, 52.1, 52.5 | 68.0, 64.2, 62.9 | 51.0, 46.0, 46.3 | 17.2, 16.3, 16.8 | |
| `peak --sync 3ms` | 6 | 97426, 20163, 83779 | 55.9, 56.0, 56.5 | 64.3, 62.8, 68.8 | 42.2, 41.3, 44.0 | 13.7, 13.7, 14.4 | |
| `peak --loss 0.5 --jitter 4ms` | 6 | 91528, 73212*, 40411 | 52.7, 54.5, 52.7 | 86.0, 65.5, 63.9 | 46.9, 47.9, 44.0 | 14.9, 15.0, 14.7 | |
| `burst` | 9 | 31038* | 76.3 | 1,518 | 3,371 | 20.3 | Others' p99 was 56 before, 3,477 during and 56 after. The hold took 4,154 |
| `contested` | 5 | 86917* | 105 | 245 | 195 | 23.0 | The cell's median was 111, and its p99 303 |
| `f3548-hub` | 6 | 58420, 58095, 85619 | | | | 1.3, 1.3, 1.4 | None gave up. The script did not keep the count of commits |
| `f3548` | 5 | 84374 | 52.1 | 114 | 45.8 | 17.0 | The script did not keep the corridors' own row |
| `fanout` | 5 | 61711 | 50.3 | 55.4 | 40.3 | 14.2 | Delivery to healthy readers had a p99 of 45.5 |
| `fanout-connections` | 5 | 76390* | 50.9 | 79.6 | 45.8 | 16.1 | That was 87.0. Writes in the watched area had a p99 of 59.1 |
| `failover` | 6 | 54374, 57449, 78376 | 50.5, 50.9, 51.1 | 174, 186, 193 | 45.1, 45.8, 44.5 | 11.6, 12.2, 12.0 | Longest waits elsewhere: 235, 237, 237. Only the dead provider's requests failed |
| `frozen` | 12 | 81003*, 24904 | 51.8, 51.4 | 286, 326 | 245, 241 | 11.4, 10.7 | Longest waits elsewhere: 350, 368. Only the frozen providers' requests failed |
| `rolling` | 45 | 5195* | 52.7 | 621 | 51.6 | 15.2 | The longest wait was 2,921, and over 2,000 at every provider. From stop to ready took 3,003 at the median, and up to 5,242 |
| `restart` | 12 | 2193*, 79681, 62672 | 51.4, 51.2, 51.0 | 240, 252, 1,188 | 180, 84.3, 169 | 15.0, 15.2, 14.9 | Serving after 3,040, 2,519, 2,871. From an empty disk to voting: 3,879, 3,002, 3,349. Longest waits: 1,466, 2,645, 1,796 |

Other tenants took 124 s of processor time during six runs in a row: the first `restart`, the neighbours, `rolling`, and the second of etcd, the plain client and `--sync`. In other groups of six they took 18 to 46 s.

    airpact bench neighbours --nodes 1 --case wide-subscriptions,flood,dishonest-leader --duration 5s --seed 99731

That exited with 1. Others' p99s for clearances, queries and emergencies were 6.9, 8.6 and 7.8 in `wide-subscriptions`, and 22.4, 18.6 and 21.2 in `flood`*, where one of the neighbour's own filings failed. `dishonest-leader` ended before its load began. The script kept the text of neither error.

## What the misses show

No CPU profile was taken. These are the mean stages of the requests of 100 ms or more that the nodes logged, in the first run of each scenario.

| Scenario | Logged | Total | Admission | Book | Pool | Other |
|---|---|---|---|---|---|---|
| `burst` | 2,238 | 567 | 89 | 20 | 444 | 13 |
| `contested` | 81 | 154 | 9 | 19 | 121 | 4 |
| `rolling` | 728 | 1,269 | 0 | 2 | 44 | 1,224 |

- **A burst and a contested cell** wait mostly for the pool. The nodes and the generator took 25 and 28 of the 32 cores on average, and the generator's lateness had a p99 of 169 and 13. [bursts](bursts.md) and [overload-keeps-throughput](overload-keeps-throughput.md) have the designs.
- **A rolling restart's** slow requests do not wait for agreement: nearly all their time is in no named stage. Its longest wait is ten times [v0.4.0's](figures-of-v0.4.0.md), which had no drones. The machine was starved, but `restart` had waits as long when it was not. The cause was not found. [cost-of-a-second](cost-of-a-second.md#the-slowest-requests) and [handovers-and-rushes](handovers-and-rushes.md) have the designs.
- **The peak, `city` and `detours`** each missed the p99 in one run. The requests that the nodes logged had the same mean stages as in the other runs, with 46 to 48 in the pool and 1 in the book, so they do not explain it. A run of 20 s has only about 100 corridors, so one or two slow ones can set the worst class's p99. [peak-tail](peak-tail.md), [short-collections](short-collections.md) and [turn-of-the-minute](turn-of-the-minute.md) have what is known of such stalls.
- **Through F3548,** a query and a write come in series, which is 75 ms of network. Its stages were not read.

## Shortly before

These ran in turn with 280435f, for 20 s with `--round-trip 30ms`, at 18d62ba. The 15 nodes and the generator shared one machine of 32 AMD EPYC cores and one disk.

| `bench peak` | Ordinary median | Clearance p99 | Query p99 | The nodes' cores |
|---|---|---|---|---|
| Target | 50 | 60 | 45 | |
| 280435f | 59.7, 58.0, 58.0 | 77, 74, 72 | 48, 46, 45 | 12.6, 11.6, 11.6 |
| `--bare`, the same traffic | 50.7, 50.1, 50.1 | 58, 56, 56 | 41, 40, 40 | 10.5, 9.4, 9.5 |
| The whole peak | 50.7, 50.6, 50.5 | 61, 57, 58 | 45, 41, 41 | 14.3, 13.8, 13.6 |
| That, with two shifts of 500 flights (`bench shift`) | 50.4, 50.4, 50.4 | 60, 74, 91 | 42, 50, 52 | 13.5, 13.8, 14.0 |
| That, with 75 detours a second instead (`bench detours`), at 3643cc8 | 50.5, 50.5, 50.6 | 58, 59, 61 | 41, 42, 43 | 14.7, 14.3, 14.9 |

A report's p99 was 53 to 54. A shift took 338 to 356, and in two runs it raised the p99 by more than the 10% that is its target. Taking a detour had a median of 78 to 81, and a p99 of 136 to 140.

The next rows are of 645d66b, for 8 s. Other tenants starved the machine during the first run of each.

| The whole peak | Ordinary median | Clearance p99 | Query p99 | The nodes' cores |
|---|---|---|---|---|
| `--client plain` | 477*, 52*, 51* | 1,665*, 156*, 61* | 4,106*, 98*, 44* | 13.7, 17.3, 16.0 |
| `--sync 3ms` (targets 56 and 68) | 58*, 55.8, 55.7 | 231*, 82, 64 | 206*, 43, 42 | 16.0, 12.8, 13.0 |
