# The figures of 89deb96

> A record of that release, as the manual had it.

Waits are in milliseconds, and each figure is one run with its own seed. No answer was wrong.

In three runs of each, the fixes since then added up to 3 ms to the median, and up to 19 ms to the clearance's p99. [The journal](cost-of-the-fixes-after-89deb96.md) has those runs, nearly all of which were void.

These ran in turn with 280435f and etcd, three times each, for 8 s with `--round-trip 30ms` and new seeds, at 645d66b. The 15 nodes and the generator shared one machine of 32 AMD EPYC cores and one disk. In a run marked * the generator was [late](../docs/reference/benchmarks.md#how-waits-are-counted). Other tenants starved the machine during this release's first run of each row.

| `bench peak` | Ordinary median | Clearance p99 | Query p99 | The nodes' cores |
|---|---|---|---|---|
| Target | 50 | 60 | 45 | |
| 280435f, which has no drones | 59, 60*, 58 | 82, 75*, 77 | 46, 46*, 45 | 12.3, 11.9, 11.3 |
| `--bare`, the same traffic | 67*, 50.5, 50.1 | 127*, 57, 57 | 85*, 42, 41 | 11.2, 9.2, 8.9 |
| With 2,500 drones and 400 operators | 160*, 50.5*, 50.4 | 576*, 62*, 62 | 580*, 43*, 42 | 13.4, 13.0, 12.8 |
| That, with `--client plain` | 477*, 52*, 51* | 1,665*, 156*, 61* | 4,106*, 98*, 44* | 13.7, 17.3, 16.0 |
| That, with the Go client and `--sync 3ms` (targets 56 and 68) | 58*, 55.8, 55.7 | 231*, 82, 64 | 206*, 43, 42 | 16.0, 12.8, 13.0 |

etcd took 9.7, 9.4 and 9.5 cores, so the target of 0.7 times that is missed. No row met its targets in all three runs. A later series, at 72b3053, was starved throughout, and [the journal](peak-beside-the-last-release.md) has it.

These targets are missed too. Each page has the runs and what is known of the cause: [an idle pool, packet loss and rolling restarts](cost-of-a-second.md), [bursts](bursts.md), [a contested cell](turns-at-a-hub.md), [a restart](restart.md), and [ten times the peak](first-runs-at-size.md), at which requests failed.
