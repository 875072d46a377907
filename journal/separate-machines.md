# Ten times the peak on separate machines

## The set-up

There were twenty virtual machines of 8 cores: fifteen for nodes and one load generator for each provider. They were in five sites, 30 ms apart. Their traffic goes through tunnels that use the machines' own cores: about 1.3 at a seat at scale 10. The hosts were shared, and grew busier as the runs went on.

## The generator was the first limit

| Scale 10, one run each | Clearance p50; p99 | Query p99 | Generator's lateness, p99 |
|---|---|---|---|
| 9b59f2c | 218; 724 | 29,429 | 14,184 |
| Memory touched by another process beforehand | 183; 550 | 16,271 | 7,346 |
| The generator touches its own heap first | 61; 163 | 1,215 | 29 |
| And reads queries' answers after the run (2ce4f22) | 59; 202 | 283 | 1.4 |

The generator puts off its garbage collection, so every allocation was a fresh page. Each cost a fault in the guest and another in the host, and 45% of the machine went on them. My first guess was to touch the memory from another process. That barely helped, probably because the guest hands freed pages back. The checker's reading of answers was a further third of the generator's time, and now waits until the run is over. Those four runs had two pairs of mirrors sharing machines, which caused most of their tail.

With a plain client, five such generators cannot send scale 10. They ran 10 to 14 s late against both this build and d9a5d0e, and over a million requests failed in each, so those runs say nothing about the pool.

## Then the hosts

| Scale 10, fifteen machines | Clearance p50; p99 | Query p99 | Nodes' cores |
|---|---|---|---|
| 91181f1 | 69; 119 | 98 | 51 |
| c9bb697 | 76; 144 | 127 | 54 |
| 2ce4f22 again | 69; 207 | 176 | 54 |
| 496165f, next, on the same seed | 70; 213 | 205 | 54 |
| 2eebf74 | 64; 98 | 81 | 52 |

I took the rise from 42 cores to 54 for a regression. The build that had taken 42 then took 54 too, and some machines were losing 10 to 20% of their time to their hosts. So these machines cannot tell two builds apart by less than about a factor of two in p99.

## What is left

A seat at scale 10 takes 3.5 to 4 cores, and its profile is flat. The largest parts are serving requests (27%), preparing entries (18%) and applying them (13%). It allocates about 160 MB a second, and a collection of 200 to 450 ms comes every 2.7 s. The slow waits fall in those. [scale-out.md](scale-out.md) has what was tried.

At scale 15 (eb9f7ee) the median was 126 ms and the p99 2 s, and four requests failed. The nodes took 75 cores, 5 each beside the tunnels, and the generators also ran 1.4 s late. So that run does not tell pool from generator.

## Beside the first version

At the peak with a plain client, on one seed, fc12a98 gave a median of 51.7 ms and a worst-class p99 of 68, on 24.5 cores and 426 MB. eb9f7ee gave 54.4 and 70, on 17.4 cores and 360 MB. The first version waits for three providers and not four, and used a configured credential.

At scale 4 with a plain client, d9a5d0e gave 61 and 367 on 40 cores, and eb9f7ee 70 and 180 on 42.

## Real loss

With 0.5% loss each way and 4 ms of jitter, a plain client's worst-class p99 was 94 ms against d9a5d0e and 82 against 91181f1. Queries' p99 was 83 and 62. Those are single runs, under BBR.
