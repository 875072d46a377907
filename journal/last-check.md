# The last check of the promises

Somebody who had not written the code listed the promises, recorded what clients sent and got while a real pool was harmed, and judged the record with no code of the project's checker. No answer about the sky was wrong. One bug was found, in the clients behind a gateway, and one known issue showed.

## The promises, and the rule for each

| Promise | The record must show |
|---|---|
| Durable; outlives its provider | Each later read of a flight, and one at the end, gives its last confirmed token, state, volumes and details |
| Exclusive | No two plans overlap while both are surely in force, nor at any step of an event stream |
| Proved; visible | A query or a refusal lists every overlapping plan that was in force throughout, and none that was gone or never confirmed |
| All or none | A plan that crosses regions has all its volumes, in its answer and in queries |
| No guessing | A node that is cut off clears nothing and answers no query |
| Private | No marked flight id or payload is in a rival's answers, events, disks or logs, or in the store of backups. It is on its own provider's disks |
| A drone keeps its sky | A rival is refused the place of a drone whose flight was cancelled in the air |
| "Nothing changed", and repeats | A write that was refused, or got a first 429 or 503, never shows. One that was repeated applies once |
| Events, as text, binary or notices | Each stream tells each flight's versions one by one, and its copy ends right. A stream that has begun outlasts every fault |
| Zones | With seats spread, all five providers clear flights within 30 s of a zone's loss |
| Detours and shifts | Their plans meet all the rules above. A shift names each flight once, and moves it once by what was asked |
| Pads, ground stops, restrictions, revocations | Each holds from its answer, at any node. The first three stop holding once lifted |
| Tracks | Each report that got 200 is within 5 m of a leg, or in a gap that says `lost` |
| Shipped backups | The manual's steps work, and lose only the details of the last 10 s |
| No trusted centre | After a fork, each flight's last answer stands or is flagged `undone`, and none that was certified is undone |

Not checked: that nobody stalls the rest, priorities, handoffs, wrong clocks, damaged disks, S3 and the ASTM F3548 API. A power cut here removes a node's marks, but drops no unsynced write.

## Method

Five providers ran three nodes each, in three zones. Fifty operators fought over five small sites, four of them where regions meet, at about 150 calls a second. They used plain HTTP and the Go, Python and TypeScript clients, and twelve streams watched. Each flight had one writer, who repeated a call until it had a verdict, so the judge knows when each version may and must be in force. It has its own geometry.

Links between nodes went through relays, which held a cut link's bytes and delivered them late. Half of each client's operators called through gateways, which harmed 7% of calls: they answered for the node, sent a call to two nodes, delivered it up to 12 s late, or cut its answer.

Zones, leaders, pairs of providers and the whole pool were killed, paused, cut off or powered off. Zones and leaders were also wiped, and leaders cut off one way. A zone also failed 5 to 150 ms after a seat was told to stop, or just as a seat was seen to move back. Each run ended by destroying one provider's three disks under load, and restoring it.

Two smaller programs cover the rest. One files reservations from 10 cm to 40 km in radius, also at the poles and the antimeridian, and grazes them by 2 cm, 11 mm of height and 1 µs. The other forks a loaded pool with a live copy of its leader, and then kills the copy, the original, both or neither.

## Counts

Seeds 1 to 3 ran the nodes of 1b4735df, and seed 4 those of 3c99c2c1. Seeds 3 and 4 had the clients' fix.

| What | Count |
|---|---|
| Calls, and those repeated after an unknown outcome | 157,865; 839 |
| Queries, refusals and events judged | 40,630; 28,309; 768,694 |
| Faults of nodes, and those during a seat's move | 65; 23 |
| Faults of gateways | 5,185 |
| Time until all cleared flights again, after 33 faults within the budget | 0.3 to 2.9 s |
| Restores | 4. They lost 38 flights' details, the oldest from 1.4 s before the loss, and 2,544 reads found theirs |
| Grazes and near misses | 16,525, all right |
| Forks, two of them past an uncertified snapshot | 6. They ended in 8 to 14 s, and all 1,299 undone flights were flagged |

## The judge sees faults

Each run plants six faults in its own record: a second flight in one sky, an empty query, a change that landed but got 503, a lost flight, a dropped event and a leak. The judge saw all six each time. A program was also built whose reads skip the pool's round, and whose search loses a query's top metre. It drew 41 findings of stale or missing plans in 30 s of faults, and 1,661 missed grazes.

## What was found

- **[A gateway's refusal ended a call, and a Go stream](bugs/gateways-refusal-ends-a-call.md).** With one gateway of three saying 404, 32% to 48% of calls failed. After the fix none of 558 did, and no stream ended.
- **A track hid the loss of one report,** of 4,148. All nodes lost power 2.5 s after it, and the hole until the flight's cancellation was 1.5 s. That is the known issue `ATrackHidesALossOfTwoSeconds`, which the judge now counts apart.

## Wrong guesses

- Answers that took 6.8 s were all from paused nodes. In that run the slowest of any other took 3.2 s.
- Three more forks gave no verdict. One waited for old logs to go, which a node now keeps while its snapshot is uncertified. In two, relays written in Python fell behind on a busy machine and piled up over 12,000 sockets, and nodes lost their peers. With relays in Go, the same ending passed, and so did a fork past a snapshot.

## On the final build

A second person repeated the check on e96a7cf0, with seeds 7901 and 7902, at a load average of 130 to 210. Both runs passed, and the judge saw its six planted faults in each.

| What | Count |
|---|---|
| Calls, and those repeated after an unknown outcome | 111,825; 96 |
| Queries, refusals and events judged | 29,517; 20,759; 561,752 |
| Faults of gateways | 2,942 |
| Time until all cleared flights again, after 16 faults within the budget | 0.2 to 2.3 s |
| Restores | 2. They lost 12 flights' details, the oldest from 1.2 s before the loss, and 1,909 reads found theirs |
| Grazes and near misses | 17,732, all right. Another 94 dry runs got 400, and were not judged |
| Forks | 2. They ended in 7 s, and all 156 undone flights were flagged |
| Reports sought in tracks | 2,673. One was missing with no gap that says `lost` |

**The judge's exception for tracks is wider than the known issue.** It excuses a report within 2 s of either end of any leg, if all the provider's nodes died between 15 s before the flight's end and 80 s after it. So it would also excuse a misplaced point just inside a leg, a lost first report, or a hole of 4 s between two legs. It touches no other rule. We therefore read both cases that it has excused, in seeds 4 and 7901. Each was a flight's last report, in a hole of 1.6 s before its cancellation, and all nodes died 2.5 s and 8.4 s later. Both are the known issue.

**The scripts that first showed each bug** ran on the same build. [Their page](scripts-whose-set-up-changed.md) explains each that does not pass.

| Scripts | Pass | Pass with the trigger left out |
|---|---|---|
| This release's wrong answers | 21 of 22 | 19 of 22 |
| Outages | 6 of 6 | 6 of 6 |
| Earlier bugs | 345 of 356 | Not run |
| Known issues with no fix | 0 of 7, as expected | 7 of 7 |

One failure was new: a lone provider's successor now needs `--alone`. Eight of the 345 first ran on a Python that lacked a package, and passed on one that has it.

**Three tests had been [changed to mend flakes](bugs/tests-that-fail-now-and-then.md).** The wait in `providertest.New` changes no assertion. The webhook's test has the same assertions, and over 30 runs it covers the same statements of the provider, its records and its webhooks as before. The pods' test still demands that no pod is ready, and that the refusal names charter 3. But it now takes either of two refusals, so it no longer fails if the first one, in `lacksHistory`, is removed. Nor do the quick tests of the core and its simulation. That guard needs a test of its own.

## After the last fix

One rule of admission changed after those runs: [refusals stay quick for a client that has run out of connections](bugs/overload-onset-leaves-calls-unanswered.md). The outsider's check was repeated on that build, d759d6e2, with seed 8801. It judged 63,484 calls, a restore and a fork, saw all six planted faults, and found nothing wrong. The lists of scripts were not run again, and the published figures are from before that change.
