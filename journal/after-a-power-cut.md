# The backlog after a power cut

## The problem

After a power cut at scale 5, waits stayed long for 21 s from the nodes' start. The target is 10. `airpact bench power-cut` kills every node, removes what a reboot would, and starts them 4 s later, while the load keeps coming.

## Whose backlog it is

These counts are from `--providers 3 --nodes 3 --node-cores 4 --scale 0.2 --tls --round-trip 30ms`, on six cores of a shared machine.

| Phase | What was seen |
|---|---|
| The power is off | 4,500 requests a second became 100,000 attempts a second |
| The nodes start | Ready after 3.3 to 5.3 s, with their cores full. At a tenth of the scale and with no TLS, it took 0.6 s. In a profile of their first 3 s, clients took 43% of the time, of which handshakes were a quarter |
| They are ready | Every waiting call came back as a first try, since only a 429 made a repeat. There were 11,000 handshakes, where 600 connections carry the load. A call waited up to 4 s for its own |

So **the backlog is the clients'.** It is the load of the whole outage, and nodes refused almost none of it.

One fault was the generator's alone. After a dial had timed out, it failed every call to that node for 50 ms, also those that had a sound connection. That was up to 30,000 attempts a second. No client does so, and now only a refused dial has that effect.

## Options

All are in package `backlog`, which the Go client and the generator's sender share. The machine's speed changed by half between the groups, so compare only within one. Each figure is one run, nearly all are void, and no answer was wrong.

| Group | Build | Usual again after, s | Median wait of later requests, ms | Failed |
|---|---|---|---|---|
| Quiet | Before | 7.5 | 58 | 1,893 |
| | 1. A call that has failed at every node is a repeat, and failures lower the limits as refusals do | 7.75; 9.5 | 66; 111 | 1,305; 2,081 |
| | 2. And an answer has waited if it took 1.5 times the usual, and 10 ms | 7.5 | 54 | 2,223 |
| Busy | Before | Over 13.5, twice | 800; 4,186 | 10,950; 21,993 |
| | 1 and 2 | Over 13.5, twice | 2,184; 496 | 32,015; 18,027 |
| | **3. And a repeat that fails keeps its place for 100 ms** | 9.75; 9.0 | 378; 232 | 21,754; 12,215 |
| | 3, with 1.25 times the usual and 5 ms | 12.5; 10.25 | 654; 321 | 27,703; 15,825 |

**The wrong guess was that 1 would do.** Repeats gave way only to answers that a node had marked, and it marked under a tenth of them. Most of the wait was for handshakes and processors, which a node's admission does not see. So the limit on repeats was back at its most within a second. With 2, handshakes fell from 11,000 to 7,000. With 3, a client sends a node that is down or starting at most 160 repeats a second.

At the whole peak, `bench power-cut --tls --round-trip 30ms --duration 24s` ran in turn on 32 cores that ran nothing else. **The later build has 1 and 2, and lacks 3.** Every run is void. The host withheld 30 s in the first run before, and 11 s in the last after.

| | Before | After |
|---|---|---|
| Start to ready, median, s | 11.4; 7.4; 7.6 | 6.3; 7.2; 7.0 |
| Usual again after, s | Over 17; 11.75; 12.25 | 11.75; 12.0; 12.5 |
| Median wait of later requests, ms | 5,273; 268; 340 | 95; 113; 138 |
| Failed | 192,078; 83,312; 94,925 | 105,455; 125,551; 141,455 |

## The price

New calls now go first, so the oldest wait longer, and **more of them pass the benchmark's 10 s and fail.** The backlog is gone no later than before. The Go client goes on for 30 s by default, and no run measured it with that.

Under `overload --times 5 --duration 16s`, the Go client's goodput was 89 and 92% before, and 104 and 86% with 1 and 2. Its waits were usual after 1.75 s twice, and then after 2.75 and 1.75.

## What stands in the way

**The target is not met at the peak, and scale 5 was not run.** Of the 12 s, 7 pass before the nodes are ready, since 15 of them [replay their logs](restart.md) at once. By then the backlog is 10 s of load, and the spare capacity needs 5 s for it.

The generator has one line for all of a provider's operators. Eighty separate clients would each keep 16 repeats in progress at a node, so together they would give way less. For them a node would have to tell a repeat from a first try, and it cannot for a query. The sender also ties a call to its own handshake, where net/http gives it the first free connection.
