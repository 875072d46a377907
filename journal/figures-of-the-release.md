# The figures of the release

These are all the runs behind [performance.md](../docs/performance.md), the worse and the void ones too. Each line is what `bench/targets ROW:SECONDS` printed, and `bench/targets` alone lists each row's command. Builds used `CGO_ENABLED=0`. Each series had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else but shared its host.

Waits are in ms. `p50` is an ordinary clearance's, `p99` the worst class's, and `max` the longest wait of any request. A class or a timing is given by its p99. `late` is the generator's p99, `cores` the nodes' and then the generator's, and `slowest` the two largest stages of the slowest 1% of filings. `stolen` is the processor time that the host withheld, set-up included. In an overload, `p99/usual` gives the p99 during the flood and the time to usual waits after it: for the flood, emergencies, emergencies in the flood's Go client, the provider's other operators, and rivals.

## The first series, at 1b4735df

The plan was one short run of each row, to see which deserved long ones. The host starved the first four.

```
peak: seed 14107 15s VOID late 130; p50 3130 p99 inf query inf report inf; max inf failed 66976; cores 9.7+3.5 MB 449 slowest admission 1638,pool_behind 764; events 1022; stolen 443s in 54s
zone: seed 3243 15s VOID late 22.5; p50 199 p99 941 query 3200 report 689; max 7339 failed 0; cores 10.8+3.4 MB 465 slowest book 418,admission 279; events 1672; stolen 526s in 54s
failover: seed 18329 15s VOID late 10.1; p50 87.6 p99 365 query 167 report 175; max 506 failed 0; cores 11+3.4 MB 405 slowest leader 116,book 101; events 150; stolen 502s in 84s
frozen: seed 18498 15s VOID late 7.8; p50 83.1 p99 369 query 244 report 264; max 459 failed 0; cores 10.3+3.5 MB 407 slowest leader 283,disk 41; events 83.9; stolen 305s in 102s
frozen-node: seed 7461 18s late 1.2; p50 51.3 p99 393 query 58.9 report 58.7; max 744 failed 0; cores 11.6+3.4 MB 428 slowest book 125,leader 92; events 1328; stolen 46s in 47s
restart: seed 4028 20s late 1.2; p50 51.7 p99 246 query 157 report 164; max 1039 failed 0; cores 12.8+3.6 MB 478 slowest leader 318,book 54; empty disk to voting 2131; restart to serving 2089; events 51.3; stolen 1s in 49s
go-2: seed 29962 32s late 0.7; p50 49.3 p99 110 query 89.9 report 92.4; max 182 failed 0; cores 1.9+1.4 MB 710 slowest admission 191,leader 39; capacity 4448 goodput 91.4%; p99/usual inf/1250 160/500 150/250 111/500 83.9/0; stolen 0s in 50s
plain-5: seed 30785 32s late 0.9; p50 54.6 p99 142 query 117 report 110; max 268 failed 0; cores 2.2+2.2 MB 1138 slowest admission 1993,book 5; capacity 4683 goodput 79.9%; p99/usual inf/10750 169/250 170/500 92.4/0; stolen 0s in 52s
go-5: seed 13302 32s late 1.1; p50 49.9 p99 130 query 100 report 101; max 211 failed 0; cores 2.1+2.4 MB 760 slowest admission 204,leader 40; capacity 4102 goodput 94.1%; p99/usual inf/1750 153/1750 148/0 123/0 86.3/0; stolen 1s in 52s
storm: seed 11924 12s VOID late 5; p50 260 p99 5937 query 1432 report 869; max 10573 failed 0; cores 19.1+5.4 MB 636 slowest admission 1287,book 133; weather hold 8618; events 546; hold 11993; others 69.6/1483/1455; stolen 16s in 52s
contested: seed 802 8s VOID late 5.5; p50 145 p99 463 query 311 report 324; max 7923 failed 0; cores 20.1+5.6 MB 583 slowest admission 862,book 51; contested 4131; events 254; stolen 2s in 38s
rolling: seed 28267 50s late 2; p50 53.1 p99 110 query 55.3 report 64.1; max 186 failed 0; cores 13.9+3.9 MB 472 slowest leader 48,disk 23; events 47; stop to ready 4511; stolen 58s in 86s
shift: seed 22997 20s late 1.2; p50 51.5 p99 63.6 query 41.4 report 53.9; max 106 failed 0; cores 12.2+3.6 MB 438 slowest leader 33,disk 18; shift by 20m0s 338; shift by 2m0s 340; events 44.8; stolen 1s in 53s
ship: seed 10098 15s late 1.2; p50 51.6 p99 62.7 query 42.6 report 53.7; max 106 failed 0; cores 12.7+3.7 MB 407 slowest leader 32,disk 18; events 44.9; stolen 1s in 43s
sync: seed 6623 15s late 1.1; p50 57.2 p99 70.7 query 41.2 report 59.2; max 119 failed 0; cores 12.3+3.7 MB 410 slowest leader 32,disk 23; events 44.6; stolen 1s in 44s
loss: seed 9626 15s late 1.1; p50 53 p99 70 query 42.8 report 55.4; max 132 failed 0; cores 13.2+3.7 MB 409 slowest leader 36,disk 18; events 44.5; stolen 1s in 44s
f3548: seed 20922 12s late 1.8; p50 56.3 p99 166 query 64.5; max 482 failed 0; cores 17.5+4.3 MB 460; stolen 6s in 106s
fanout: seed 22692 10s late 1; p50 51.3 p99 59.7 query 40.4 report 52.5; max 107 failed 0; cores 12.1+3.9 MB 380 slowest leader 32,disk 18; watched 57.4; healthy readers 46.1; events 46.9; stolen 0s in 38s
fanout-connections: seed 9747 10s late 1.3; p50 52.2 p99 78.5 query 44.7 report 56.9; max 107 failed 0; cores 14.5+5.2 MB 397 slowest leader 34,disk 19; watched 68.2; healthy readers 87.1; events 79.5; stolen 2s in 38s
```

The peak had no calm run at this commit. At 54bb78cb, shortly after it, its p99 was [62 to 69](a-siblings-basis.md), so that is what `shift`, `ship` and the fan-outs are compared with. These rows lack the fix on that page, which took 4 to 9 ms off the peak's p99.

## The peak, at 6e9437fd

fc12a98, 6fd9596b and this build took turns. The first two had 6fd9596b's generator, which does not raise its priority, and all its runs are void by about 1 ms. Today's generator cannot drive fc12a98: it waits for ever for a status that it can read. So fc12a98 ran as `FLAGS="--client plain --binary FIRST" bench/targets bare:62`, and the others as `peak:62`.

```
fc12a98: seed 7558 VOID late 3.1; p50 52.5 p99 66.2 query 52.4; max 148 failed 0; cores 20+3.9 MB 423; stolen 9s
6fd9596b: seed 7558 VOID late 3.3; p50 51.9 p99 96.3 query 64.8 report 66.8; max 444 failed 0; cores 14.9+3.9 MB 623; stolen 3s
6e9437fd: seed 7558 late 1.1; p50 51.5 p99 58.5 query 40.9 report 53.3; max 109 failed 0; cores 12+3.7 MB 471 slowest leader 33,disk 18; corridor 58.4; stolen 2s
fc12a98: seed 2785 VOID late 3; p50 52.5 p99 64.6 query 50.9; max 114 failed 0; cores 19.8+3.9 MB 423; stolen 18s
6fd9596b: seed 2785 VOID late 2.7; p50 51.8 p99 110 query 63.2 report 65.3; max 295 failed 0; cores 14.7+4 MB 679; stolen 5s
6e9437fd: seed 2785 late 1.1; p50 51.2 p99 60.9 query 40.6 report 52.9; max 105 failed 0; cores 11.8+3.6 MB 502 slowest leader 34,disk 17; corridor 60.9; stolen 2s
fc12a98: seed 4864 VOID late 2.5; p50 51.7 p99 65.5 query 48.3; max 118 failed 0; cores 19.9+3.9 MB 428; stolen 2s
6fd9596b: seed 4864 VOID late 2.3; p50 51.3 p99 94.7 query 61.2 report 65.7; max 406 failed 0; cores 14.3+3.8 MB 700; stolen 2s
6e9437fd: seed 4864 late 1.1; p50 51.4 p99 58.9 query 40.9 report 53.3; max 112 failed 0; cores 12.3+3.7 MB 510 slowest leader 34,disk 17; corridor 58.9; stolen 3s
```

[Three earlier runs](a-siblings-basis.md) were all under 60, so five of six are. A target must hold in every run, so it is missed.

## The last series, at 2d1a6fe9

There was time for one short run of each. A line that starts with % is a CPU profile of all nodes, taken during the run above it. Its shares overlap: `req` is requests' handlers, `sys` system calls, `prep` preparing entries, `core` replication, and `sig` signatures. The host starved the machine from the import on.

```
plain: seed 193 15s VOID late 2.1; p50 54.4 p99 105 query 60.7 report 71.9; max 148 failed 0; cores 15.7+4.1 MB 411 slowest leader 41,disk 26; corridor 105; stolen 33s in 53s
scale-2: seed 32560 10s VOID late 4.7; p50 105 p99 383 query 360 report 266; max 610 failed 0; cores 18.3+6.2 MB 634 slowest book 134,leader 78; stolen 10s in 51s
  % req 37 sys 19 prep 14 core 14 query 8 apply 8 events 6 put 5 log 4 gc 3 sig 5
bare: seed 25927 15s late 1.2; p50 51.8 p99 59.1 query 41.1; max 75.3 failed 0; cores 9.2+1.6 MB 366; stolen 1s in 35s
etcd, 12 s, no added round trip: put p99 7.0, get p99 9.4; cores 9.9+3.6 MB 90
detours: seed 16669 15s late 1.4; p50 52.1 p99 61.4 query 42.2 report 55.1; max 208 failed 0; cores 13.7+3.9 MB 421; detour 143; stolen 5s in 44s
zone: seed 17410 14s late 1.4; p50 54 p99 541 query 487 report 451; max 815 failed 0; cores 13.5+4 MB 449 slowest book 396,leader 66; events 1626; stolen 12s in 43s
failover: seed 20045 10s late 1.2; p50 52.4 p99 147 query 43 report 54.5; max 238 failed 0; cores 11.2+3.8 MB 380 slowest leader 146,disk 31; stolen 6s in 60s
frozen: seed 8520 12s late 1.2; p50 52.4 p99 313 query 244 report 236; max 335 failed 0; cores 9.6+3.4 MB 393 slowest leader 242,disk 39; stolen 3s in 93s
airpact up, idle, in three spans of 3 s: 0.90, 1.01 and 0.83 cores
nation: seed 22425 15s late 0.9; p50 81.6 p99 91.5 query 83.4 report 93.1; max 168 failed 0; cores 4.3+1.4 MB 414; hold 2070; stolen 0s in 40s
  % req 29 sys 22 core 21 sched 12 log 8 prep 8 apply 6 put 5 events 4 gc 3 query 2 sig 5
writes: seed 7290 8s late 2; p50 58.6 p99 105; max 174 failed 0; cores 14.6+3 MB 1038 slowest leader 38,admission 35; stolen 1s in 33s
  % req 39 put 27 prep 15 apply 11 sys 9 core 8 gc 5 log 3 sig 2
neighbours none: seed 28222 6s; p99 6.0 query 8.0 emergency 11.0; MB 213
neighbours flood: seed 28222 6s VOID; p99 34.6 query 19.5 emergency 16.1; MB 645; one of the neighbour's own filings got 504
restart-10: seed 23759 18s VOID late 11.3; p50 66.6 p99 inf query 9429; failed 505 (no_majority); cores 5.3+0.8 MB 1508; empty disk to voting 9381; restart to serving 4702; stolen 767s in 97s
```

These gave no figure:

- `queries` was started with a wrapper for profiles, and `--binary` cannot be used with `--tls`.
- The case `dishonest-leader` ended with "the dishonest node did not get its place in a minute". It ended before its load [at 0e65078e](figures-of-0e65078e.md) too. The cause was not found.
- `BenchmarkImport` failed before it reached 50,000 zones. Run again on a busy machine, it got 413 there: its file is about 120 MB, and an import may have 64 MiB. So the benchmark needs smaller outlines. With 1,000 zones a rival's p99 was 16 to 19 ms, against 17 with none.
- `dense` ran out of time before it gave a result, and `plain-2` was not reached.

## What is known of the misses

| Miss | Cause |
|---|---|
| The peak's p99 | The worst class was the corridors', of which a run has about 320, so four slow ones set it. [The tail has no one cause now](a-siblings-basis.md#what-is-left) |
| Its median, and `sync` | The network's floor is 46.5. Even the slowest filings spend their time on the way to the leader and on the seats' disks, which share one device here |
| Cores at the peak, beside etcd and in the nation | The profiles are flat. Handlers take about a third, and a fifth is system calls. The rest is largely [paid by the second](cost-of-a-second.md), which [fewer appends](fewer-appends.md) cut by an eighth |
| An idle pool | [Heartbeats](cost-of-a-second.md#an-idle-pool) |
| Memory | [A live heap of 235 to 280 MB, and 115 of garbage](a-siblings-basis.md#what-is-left) |
| `plain`, `scale-2` | Both are void. At scale 2 the nodes and the generator take 25 of the 32 cores, and the profile is flat |
| `writes` | A filing's handler takes 27%, and preparing and applying 26%: see [the cost of a write](cost-of-a-write.md) |
| `f3548`, `fanout-connections` | Not profiled. They took 5 and 2 cores more than the peak. A standard write needs a query first, which makes 75 ms of network |
| `frozen-node` | The slowest filings waited for the book and the leader. A guess is that [leaving the node](leaving-a-node.md) and electing the book's leader come in series. It was not tested |
| `plain-5` | The slowest filings wait 2 s for admission, and the flood repeats each for 10 s: see [paced refusals](paced-refusals.md). Other operators' waits were usual again in 0.5 s |
| `contested`, `storm` | [Each node's window closes, since applying lags](what-holds-a-contested-cell.md) |
| `flood` | Not profiled: see [bad neighbours](bad-neighbours.md) |

## An hour's memory, at 1b4735df

    airpact bench peak --providers 3 --nodes 2 --scale 0.1 --queries 600 --duration 60m --seed 90210

It ran on a machine with a load of over 100, so it is void. No request failed, and no answer was wrong among 550,797 writes, 2.2 million queries and 895,711 reports.

| Minute | 5 | 10 | 20 | 30 | 40 | 50 | 55 |
|---|---|---|---|---|---|---|---|
| Six nodes' resident MB, least and most | 283, 293 | 290, 314 | 306, 319 | 316, 335 | 320, 338 | 323, 345 | 324, 348 |
| One node's goal for its heap | 321 | 327 | 337 | 345 | 347 | 349 | 348 |

That node's live heap grew by 39 MB from minute 5 to minute 55, and not at all after minute 35. The largest parts were the book's store (14 MB, most likely its cache), the log's directory of records (7) and the index's `spent` (5). The log's directory was still growing at the end, by 0.1 MB a minute. Goroutines stayed at 357. The mean resident size was 327, 330 and 340 MB in the last three spans of ten minutes, and the largest of the generator's own samples was 389. So the heap levels off, but an hour does not show that the resident size does.
