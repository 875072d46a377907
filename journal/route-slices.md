# Where to cut a route

**Problem.** A route was cut every 30 s, and a climb was one volume. At a hub, each departure then held its pad and the first 600 m of its lane for nearly a minute. Slices of 3 s everywhere were known to bring the median delay down from over 200 s, but they make a 3 km delivery a hundred volumes, which every replica stores and searches.

**Experiment.** `TestCompareSlicings` in `internal/route`, with `AIRPACT_LONG=1`. It is a greedy first-come, first-served scheduler with the exact overlap test, and no pool. There are 24 pads on a ring of radius 300 m. Orders come at random, 600 an hour, for customers 1 to 5 km from the centre on any bearing. Each flies at 20 m/s, climbs at 3 m/s, and lowers its parcel to the ground for 40 s. It takes whichever of the three nearest pads and three pairs of layers (40 and 55, 70 and 85, 100 and 115 m above take-off) clears soonest, within ten minutes. Margins are 10 m, 5 m, 10 s and 3%, and the built-in sea level adds 2 m. The speeds, the stop, the layers and the window are my choices: the target does not give them.

**The rule.** A slice is a share (`growth`) of its distance from the nearest pad, so lengths grow geometrically and the count grows with the logarithm of the distance. It is no shorter than `fine`, nor than a share (`doubt`) of the time window that it would have anyway, and no longer than `coarse`. Columns are cut too.

Tuning, on seeds 10 to 12, with the median delay of each:

| fine, coarse, growth, doubt | Median delay, s | Volumes |
|---|---|---|
| 3, 30, 0.5, 0.15 (chosen) | 19, 14, 18 | 31 |
| 3, 30, 0.5, 0 | 23, 11, 16 | 34 |
| 3, 30, 0.25, 0.15 | 26, 15, 17 | 38 to 39 |
| 3, 30, 0.25, 0 | 18, 9, 13 | 42 to 43 |
| 3, 30, 0.25, 0.3 | 37, 26, 27; one order refused | 29 |
| 3, 30, 0.12, 0.1 | 18, 9, 13 | 57 to 58 |
| 5, 30, 0.25, 0.15 | 28, 14, 20 | 34 to 35 |
| 3, 15, 0.25, 0.15 | 28, 10, 18 | 42 to 43 |
| 3, 60, 0.25, 0.15 | 18, 9, 18 | 38 |

Then on five new seeds, 100 to 104:

| Case | Cleared of 600 | Median delay, s | Worst, s | Volumes |
|---|---|---|---|---|
| 30 s everywhere | 575 to 591 | 160 to 246 | 600 | 14 to 15 |
| 10 s everywhere | all | 23 to 42 | 405 | 35 to 37 |
| 3 s everywhere | all | 3 to 12 | 448 | 102 to 110 |
| **The default** | all | 9 to 21 | 388 | 31 |
| The default, for three hours | all 1,800 | 15 to 19 | 435 | 31 |
| A ring of radius 150 m | all | 6 to 22 | 384 | 31 to 32 |
| At 15 m/s | all | 22 to 35 | 548 | 33 to 34 |
| One pair of layers | all | 38 to 64 | 523 | 28 to 29 |
| A pad margin of 3 m | all | 9 to 21 | 388 | 31 |

The default meets the target of 45 s with under a third of the volumes of even 3 s slices, and pays about 8 s of median delay for that. Even 10 s slices need more volumes, and double the delay. Making one delivery's volumes at three heights took 0.22 ms, on a busy machine.

**Wrong guesses.**
- I expected the length of the far slices to matter. Between 15 and 60 s it is lost in the noise.
- I expected `doubt` to be free, since a 3 s slice looks pointless in a window of 45 s. At 0.3 it costs about 15 s of delay, because returns to the pad are the scarce thing.
- A pad's own margin changed nothing here: every printed figure was the same. The pads are 78 m apart, so the legs that cross above them are what conflicts. It can only matter where pads are closer than twice the margin.

**Left open.** The worst waits are still five to nine minutes. Both ends of every route count as pads, so a plain line has a few more volumes than before, whether or not anyone else flies there.
