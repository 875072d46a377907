# The peak beside 280435f

[The figures of 89deb96](figures-of-89deb96.md) has the series at 645d66b. Reviews then changed the write path and the witnesses, so the series ran again at 72b3053, in the same way.

The host was short of processors for all of it. The machine's cores waited 72 to 664 s for the host's in each group of runs, against 1 to 3 s in a quiet one. Every run was void, with a lateness of 2.3 to 91 ms. No answer was wrong, and no request failed.

| | Ordinary median | Clearance p99 | Query p99 | Cores |
|---|---|---|---|---|
| 280435f | 110, 122, 87 | 331, 231, 158 | 178, 136, 82 | 13.7, 13.2, 13.0 |
| `--bare` | 85, 52, 59 | 164, 62, 94 | 123, 44, 59 | 12.1, 10.9, 11.8 |
| With drones and operators | 67, 78, 51 | 1,005, 471, 132 | 912, 426, 61 | 15.7, 17.4, 13.4 |
| `--client plain` | 97, 98, 76 | 525, 224, 386 | 354, 182, 366 | 16.7, 15.6, 16.8 |
| `--sync 3ms` | 60, 65, 71 | 89, 158, 127 | 59, 99, 91 | 14.6, 14.7, 15.2 |

So this series cannot show whether those changes cost anything. That needs a quiet machine.
