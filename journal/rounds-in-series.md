# Taking the book's rounds out of a clearance's way

## The problem

With 30 ms between providers a clearance needs 46.5 ms, and its median was 58. Reading the path showed what an operator with default limits waited for, in a row:

| | New plan | Change | Activation | Logged report | Moved subscription |
|---|---|---|---|---|---|
| The credential: a read round of the book | yes | yes | yes | yes | yes |
| A hold on its limits: a write to the book | yes | yes | | | |
| Its details: another write | | yes | | | |
| Read rounds of the pool | | | | one | two |
| Its own write | pool | pool | pool | pool | book |
| The credential again, before its pass is shown | yes | yes | yes | | |

Now only the first row and the write are left, and a subscription's one read round. The tests in `provider/rounds_test.go` give each kind of round a length on simulated time, and pin each request's wait. The provider's calls are under test there, and not the HTTP handlers.

## Standing holds

| Option | Result |
|---|---|
| Save the hold and the details in one transaction | An earlier prototype, with a median of 54 to 55 ms beside its other changes. A write still comes before the pool's |
| Propose at once when far from a limit, and save the hold beside that | Unsafe. A node that pauses after its look lands its filings after siblings have filled the limit. Not built |
| One hold for each node, for all operators | No operator's first filing would wait. But it needs a list of those that are near a limit, and a dead node would hold up all that are not on it. Not built |
| **One hold for each operator and node, of a 64th of each limit, for up to 20 s** | Chosen |

A standing hold is an ordinary hold, so the argument for the limit is unchanged. A plan's transactions in the book go from three to one, and two more in 10 s for each operator at each node that it uses.

These still wait for one write: an operator's first filing at a node in 10 to 20 s, one that asks for over a 128th of a limit, and all of an operator that is past three quarters of a limit. Such a filing's own hold makes every node give back its standing holds, so the operator can reach its limit exactly.

The price is that a dead node's standing hold counts for 40 s, and nobody knows what was drawn on it. An ordinary filing that only this is in the way of gets 503, and never 403. A node that is stopped gives its holds back.

## Details that a change leaves alone

A change waited for its draft so that a crash could not leave the flight with neither its old details nor its new. Most changes have the same details. But after a crash, which of the flight's drafts has them? Those of refused changes lie there too.

| Option | Result |
|---|---|
| Take the newest record of the flight | It may be a refused change's, or from a backup that is several versions old. Not built |
| Work out the fingerprint again from the entry | The entry lacks the window and the alternatives, and giving back cuts its plan. Not built |
| A keyed digest of the details in the entry | Rivals would see when details change. Not built |
| **The fingerprint's second half is a keyed hash of its first half and the details** | Chosen. The index and the book's layout are unchanged |

Each half has 64 bits, under a secret key, and is compared only within one flight. A change to other details still waits for the book. So does the first change of a flight from an earlier release. A restore gains too: a flight whose plan alone has changed since the backup has its details.

## The pass

An answer's pass must not outlast a revocation that overtakes the request, so each answer took a second barrier of the book. I missed this at first, since the call is in package `api`, and the new test of rounds passed without it. A profile showed it.

For a flight that exists, the barrier now runs beside the pool, and counts if the seal is still the one from before. For a new flight that is unsound: the revocation can find no flight and succeed, and the filing land afterwards. A marker in the pool's log would close that gap, but shows rivals each revocation, so I did not build it. Instead the revocation looks for its operator's drafts that have no verdict yet. It waits 300 ms for them, and then fences them. Without that step 13 of 40 seeds gave out a pass that went on working, and without the fence alone 5.

## Reports

A node judges a report by its own copy first. If that calls for a write, it proposes at once, and the command names the seal and the believed place that it was judged by. The index sends it back if either has changed, and it then takes the old way. So a revoked pass logs nothing at a node that lags. With a check of the token alone, as in the prototype, such a node took a revoked pass and missed a jump.

A report with no write checks its credential beside its read round, and so starts no round of the book for itself. Positions for one peer are pushed at most every 10 ms. I did not measure either of those alone. Before them, checking credentials was 1.9% of the nodes' time, and sending positions 0.7%.

## Subscriptions

The barrier that dates a stamp now serves for the mark. A plain client's change still waits 250 ms, as any write does that could undo a recent one and has no basis or key.

The book's machine keeps the count under each prefix that a condition has asked about. `BenchmarkAdding20000CountedKeys` takes 0.13 s, against 14.5 s with a scan for each, in one run each.

## What it gained

`airpact bench peak --scale 0.02 --sync 20ms --round-trip 100ms --duration 15s --seed 7`, one run each on a busy machine. Three trips and one sync are 170 ms. "Before" is 73326578, which also has [two syncs for an append](log-store.md). A cancellation shows that change's gain alone.

| ms | Before | After (2981cbbd) | Before, plain client | After |
|---|---|---|---|---|
| Ordinary plan, median | 305 | 184 | 307 | 185 |
| Activation, median of 5 | 211 | 181 | 212 | 181 |
| Cancellation, median | 219 | 184 | 215 | 182 |
| Cancellation, p99 of 137 | 241 | 292 | 244 | 305 |
| Report, p99 | 345 | 213 | 354 | 194 |
| Changing a subscription, median | 273 | 136 | 415 | 276 |

I did not find the cause of that worse p99. Two later runs at twice the scale had 242 and 237.

The whole peak then ran on 32 cores that did nothing else, with `--round-trip 30ms --duration 8s`, alternately and with new seeds. "Before" is 00dbf2c3, which has one sync already. "After" is the change of 2981cbbd, before it was rebased, and has other work of that hour too. A star marks a run that is void, since its generator ran late. No answer was wrong.

| Ordinary plan: median, p99 in ms | Before | After |
|---|---|---|
| With `--sync 3ms` | 109, 236\*; 78, 128\*; 68.7, 84.5 | 56.3, 72.7\*; 55.8, 63.4; 56.1, 64.3 |
| Without | 66, 985\*; 90, 819\*; 57.7, 274\* | 87, 548\*; 52.9, 200\*; 51.2, 208\* |

In the runs that count, a report's p99 went from 93 ms to 57, a subscription's median from 81 to 44, and the nodes' cores from 12.9 to 12.0 and 12.5. A plan now takes as long as a cancellation.

**The target of 50 and 60 ms with no added delay is not met.** In both builds those runs took 15 to 19 cores and 530 MB a node, against 12 to 16 and 400 with slower syncs, and queries had the same tail. I did not find out why.

## Where the processor's time goes

Profiles of all 15 nodes at scale 0.2, for 12 s on a busy machine, after the standing holds and before the changes to the pass and to reports with no write:

| Seconds | The whole peak | `--bare` |
|---|---|---|
| All | 57.7 | 45.3 |
| Requests | 14.0 | 9.8 |
| Of those: reports; event streams; credentials | 1.25; 1.41; 1.09 | 0; 0.31; 0.55 |
| Of those: `File` | 1.11 | 1.03 |
| Writing the logs; applying them | 5.6; 5.4 | 4.3; 4.0 |
| Reading pages of history | 2.0 | 0 |
| The tracker | 0.06 | 0.01 |

I had expected the tracker, news and timelines to matter. The tracker and the timelines were 0.4% together, and all reads of the book 1.1%: `checkTold` 0.33%, `lookInArchive` 0.12% and `HasStep` 0.05%. Only the first was removed. The gap is spread over reports, their entries in the log, and a stream for each operator. History's work comes once a minute, and probably fell in only one of the two profiles. A node unpacks a whole page for each peer that asks for its signatures.

`File` is still about 440 µs a plan there. About half of that is handing its commands to the two logs.

## What a review found

A second reader found five faults by reading, and each test below failed before its fix. No fix adds a round to a usual request.

| Fault | Fix | Test |
|---|---|---|
| A node whose log always came 15 s late believed its stale present, and so judged a report at that time. It logged a punctual drone as astray, and a late one as conforming. The premise did not help, since the flight had not changed | A node skips the read round only while its present is within 2 s of its clock | `TestANodeThatTrailsJudgesAReportAtItsTrueTime` |
| A fork undid a revocation's fence, and the filing then landed at a node that had heard of neither. Its pass went on working | The revocation notes such attempts in the book, beside the seals that it withdraws. If one lands, the seals are made again | `TestAFilingWhoseFenceAForkUndoesLosesItsPass` |
| After a limit was lowered, a dead node's standing hold was larger than the room for emergencies, which got 503 for 40 s. A drone in the air has no such room, so it met this at any full limit | Both take that room after the usual wait of 1 s | `TestADeadNodesStandingHoldStopsNoEmergencyAndNoDroneInTheAir` |
| Some standard intents are spared a limit. Their standing hold was then a 64th of no limit at all. If its node died, all of the subject's filings got 503 | Such a write takes a hold of its own | `TestAWriteThatIsSparedALimitSetsNoneOfItAside` |
| A node that loaded a snapshot of the book never saw the holds in between. While its index lagged, it let an operator pass its limit. Single holds had this fault too | The first filing after a snapshot takes a read round of the pool | `TestANodeThatSkipsHoldsByASnapshotStillCountsTheirFlights` |

For the fork, the first idea was to replace any seal that does not name the latest revocation. But a colleague's filing that is fenced tries again with its first seal, so its good pass would have stopped a second after its answer. So the note names the attempt's basis. As with any seal that a fork brings back, the pass works until the duty's next turn or two, of a second each.

Letting an emergency through has a price. If the silent node is alive, what it has drawn may still land, and pass the limit by at most its standing holds. The alternative was to leave a drone without sky in order to keep a quota exact.

No fault was found in the details, which 200 seeds of `TestAFlightHasItsOwnDetailsThroughLostDraftsAndLateSweeps` also tried. Subscriptions, the names of marks, the sieve and the shared barrier of bulk reports were only read.

## What is left

The credential's round stays ahead of the pool, since a write cannot be taken back. [The ways round that](issued-credentials.md) need a clock, or tell rivals of revocations. That round also waits until any write that is under way in the book has been synced, though hardly any concerns access. If a change of access were answered only once a majority had applied it, the round could ask what a sibling has applied, and wait for no disk. That was not built.

## A hold beside the draft

[On separate machines](where-the-time-goes.md), where a provider's nodes are 2 ms apart, the slowest hundredth of filings at scale 1 waited 19 ms for the book, and under 1 ms for anything but the pool. A small operator files less often than a standing hold lasts, so by estimate one filing in forty waited for three rounds in a row: the credential, the hold and the draft. That is more than one in a hundred, so it set the p99.

| Option | Result |
|---|---|
| Ask for the hold beside the credential's round | It leaves two writes in a row, and saves only the cheaper round. Not built |
| Keep standing holds for longer | A dead node's hold would count for longer. Not built |
| Check the credential beside the draft too | It would save one more round for a new flight. But the first seal names the latest revocation, and must be made from a fresh book. Not built |
| **Send the draft, and then take the hold** | Chosen. A filing is first weighed, which writes nothing and gives nearly every refusal. Both writes then share an append or follow at once |

`TestTheRoundsThatAClearanceWaitsFor` pins an operator's first plan at one write of the book, where it had two. The price is a wasted draft for a filing that loses a race for the last room under a limit.
