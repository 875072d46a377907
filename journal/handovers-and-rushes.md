# The longest waits: failovers, restarts and rushes of connections

Waits are in milliseconds, at the peak and a 30 ms round trip. Each figure is one run of 4 to 40 s with a new seed, on a 32-core virtual machine that ran nothing else. A run marked * lost over 30 s of processor time to its host, in it or in the run beside it. No answer was wrong.

## Failovers of seconds were the generator

Three runs of `failover` had given 244, 1,494 and 4,259, and the generator was 400 ms late in the slow two. In one run it retried the dead provider's requests 899,340 times, in the process that also runs the proxies. It now keeps at most 500 queries in progress there. Since then the longest waits have been 209* with the Go client, and 299* and 281* with a plain one.

## A frozen leader

That miss was the product's. Over the simulation's long seeds the worst waits were 382 to 431. Seats now give up on a leader after 150 ms of silence and not 210, and stand one trip apart and not two. The worst is then 374. The price is an election, of about 100 ms, whenever a majority misses a leader for that long.

| `frozen` | First freeze | Second |
|---|---|---|
| Before, on a shared machine | 383 | 407 |
| Go client | 334 | 338 |
| Plain client* | 360 | 435 |

## Rolling restarts

| Build | Nodes restarted | Longest wait |
|---|---|---|
| At first | 14 | 192 |
| No pre-votes after a stopping leader resigns (dda5b54) | 13 | 1,217; the lead's own moves took 130 to 149 |
| And a node is not ready until it is level (e56eee8) | 13; 13 | 148; 1,272* |

**The wrong guess** was that the 1,217 came from a restarted node that took requests while it was far behind. That could happen, and a test shows it, but the wait came back. Both long waits began about a second after a leader was told to stop, which is when it gives up its handover. A new leader's library drops a change of seats until it has applied its log, and a dropped claim still used up its party's turn for 750 ms. The quicker election probably made that likelier. It is mended (355803c), with a test that failed before. The link to those two waits rests on their timing and on one busy run's logs, and the peak was not run again. At a tenth of it, all 15 nodes were then restarted with a longest wait of 139.

Having the old leader pass its proposals to the next would save as much as the pre-votes did, in far more code. It was not built.

## A rush of TLS connections

`handshakes` sends 4,000 new callers to the leader within 200 ms, three times. That node has three processors.

| Design | Connected callers: ordinary p99; query p99 | Newcomers that failed | Their median |
|---|---|---|---|
| None*, rushes 1.5 s apart | 1,657; 2,242 | 46 | 3,565 |
| Turns, newest first (d3d3edc)*, the same | 124; 117 | 4,119 | 1,656 |
| **Turns in order, and accepting waits too** (140c092), 2.5 s apart | 72; 46 | 0 | 1,243 |
| The same, plain client, 2 s apart | 73; 59 | 0 | 2,602 |

The generator was a second late in the first row. Newest first was meant to let a later caller past a rush. But it accepted every connection at once, which by itself held others up for 200 ms, and the bound on strangers then closed those that waited longest. Leaving them in the kernel's queue needs half the code. A newcomer waits behind the rush, at about 1,600 handshakes a second on that node.

With no rush the p99 is about 57. In the third row the longest wait during the rushes was 71, and the p99 comes from one stall of 170 before the first.

## The rest, unchanged

| Scenario | Result |
|---|---|
| `empty`, 15 nodes, 24 s and 22 s | Voting in 6.5 and 6.3 s. The others' p99 went from 57 to 65, and from 55 to 58. The earlier rises of 30 to 59% were mostly the busy machine |
| `slow`; `starved` | Usual waits again in about 2 and 3 s. Longest 340 and 367 |
| `--sync 5ms` | Ordinary p50 60, p99 72; query p99 45 |
| `--unequal 40ms`, so round trips of 40 to 70 | Ordinary p50 77, p99 93; query p99 81. On paper the best leader would save the worst provider 10, so the lead does not seek it |
