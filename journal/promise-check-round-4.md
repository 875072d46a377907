# The fourth check of the promises

Tiers, a liar, drones in the air and mended disks all came with this release, and the checker's rules for them were written beside the code. This check was made apart from both. [The first three](promise-check.md) are told elsewhere.

## What it found

| Found by | Defect | Outcome |
|---|---|---|
| The new fault `one-provider` | **Mirrors said `majority` with only their own seat down**, 9 times in 45 s. They committed by two rivals' earlier words, and kept only the latest word for certifying. In the simulation it was 141 to 326 of a mirror's 1,500 writes | Fixed, 707eac0. The same seed then gave none |
| Reading 12b6fd5 | **A plain client's abandoned `PUT` moved a subscription back** over a later acknowledged change, with its close 20 ms behind it. v0.3.0 dropped it | Fixed, 587d2aa. A plain client that changes one subscription twice in 10 s waits 250 ms again |
| Seed 41102 | **A 503 took 1.3 s** at a node that had been cut off for over 6 s. Its book had just lost its majority too, and the credential is checked first | Fixed, 2c1d144 |
| Seed 41107 | **An honest sibling was accused** with a lasting `bad_snapshot`, for a bad bit in a table that it had not yet scrubbed. The copy was rightly refused | Fixed, 485d08d |
| A power cut during a retirement | **The provider's book waits** until a node of that name is added. That happened with the cut just before the answer, at it, and 100 ms after it, and not 400 ms after it. No answer was wrong, and the step that status names worked each time. Before cf305ad the whole pool waited | Not fixed, and in the manual |
| Seeds 41101 and 41109 | The checker was wrong. A filing that was held up on its way landed during a later lie, and was rightly flagged `undone`. For 41101 it lies in a segment of the twin's log that was begun 6.4 s after it was sent | Fixed, 2a98c37. Both histories then pass |
| A pool that had stopped | The benchmark's moving subscriptions held the run up for minutes | Fixed, 5762765 |

## Seed 7102: a search that did not end

With twins, one raw reservation had 18 requests with no outcome, and Porcupine found no order in a minute. It hid no wrong answer. A sighting of the first version had no known end, so the search put it after the cancellation, and tried every subset of the 18 before it went back.

| Search | That history | The same with about one call in twelve spoilt at random |
|---|---|---|
| Each doubt is an operation | Gave up after 60 s | |
| Doubts take effect between answered operations, pruned for each branch | 8.5 s | Had not ended after 200 s |
| Pruned across branches | 0.9 s | Had not ended after a minute |
| At most 1, 4, ... 256 branches to a state, widened only while no order is found | 0.6 s | 11 s for three rounds, with the old search beside it |

A narrowed search can only miss an order, and then the run fails, so it is as strict. On 57,063 cases that the old search decided in 200 ms, 2,533 of them with no order, the two agreed. The new one decided the other 78 too.

## The promises, and what judges each

Rules in italics judge the recorded traffic of every run.

| Promise | In fault runs | Only in tests |
|---|---|---|
| 1 to 5: durable, exclusive, proved, visible, all or none | *durable*, *details*, *exclusive*, *priority*, *proved*, *visible*, *fresh*, *volumes*, *all or none* | A missing fsync; `plain_overlap` |
| 6: outlives its provider | *outlives its provider*. New: a provider is admitted and removed under judged load | |
| 7: no guessing | *no guessing*, and the limits on waits | |
| 8: private | *private*, for what clients are shown | What peers send each other |
| 9, and outcome 2: certified is final | Every rule, for certified answers beside twins | Other lies; receipts and audits. A seat that moves on a bare majority is a published exception |
| 10: a drone keeps its sky | *keeps its sky*. New: a kept overlap does not grow | Routes' containment; the sizes of hazards |
| 11: nobody stalls the rest | Only the 5 s limit | `bench neighbours`; package `admission` |
| Outcome 1: three providers clear flights | Stalls are measured, and a healed pool must serve. No limit is set while faults last | The simulation |
| Outcome 3: `majority` has a cause, and its undoing is told | *assurance*. New: never with one provider harmed | That it becomes certified later; `?assurance=certified` |
| Outcome 4: a liar halts nothing, and nobody honest is blamed | Progress and alarms after twins. In 7102's two spells with no partition, only the liar's own nodes said `majority` | That a liar cannot force the weaker tier |
| Outcome 5: three trips and two | | `TestAClearanceTakesThreeTripsAndAQueryTwo` |
| Retries and late tries | *linearizable*, *applied once*, *fenced*; late writes to subscriptions | A plain client's late tries at subscriptions |
| Windows, flags, custody, restrictions, hazards and terms | *earliest slot*, *first come*, *flags*, *custody*; obstacles | Passes, end secrets, `flight` events, retention |
| The Go client's compact, shared and `at_least` queries | The checker decodes them itself. New: each is also judged as the client returns it | |
| Events | *event order*, *once*, *gap*, *true*, up to the first fork | Expiry, `unsubscribed`, resuming after a fork. Nothing notices a needless `resync` |
| Credentials | Revocation at every node; *admitted* | Rotation, limits, suspension |

A build in which every kept overlap may grow, and in which a shared request's pages go to the wrong calls, failed a run of 40 s. The new rule for overlaps caught 3 cases that the old ones let pass, and 338 shared queries were wrong.

## Fault runs

Each seed ran once, for 3 minutes, with every kind of fault, `peak` at 0.02, and twins in its last third. Two ran at a time, on 32 cores shared with other work. The load average is that at the run's start and end. Seeds from 41111 on also draw `one-provider`.

| Seed | Commit | Load | Faults | Longest stall with a majority, s | Longest wait once one was back, s | Result |
|---|---|---|---|---|---|---|
| 41101 | e94e131 | 45, 112 | 75 | 1.33 | 1.10 | **Failed**: the checker |
| 41102 | 8bb409a | 98, 83 | 76 | 1.28 | 1.30 | **Failed**: a slow 503 |
| 41103 | 3d25e57 | 82, 119 | 68 | 0.64 | 1.70 | Passed |
| 41104 | 8434d37 | 108, 108 | 78 | 1.21 | 4.22 | Passed |
| 41105 | 2c27972 | 99, 106 | 69 | 0.68 | 1.95 | Passed |
| 41106 | f4a9aee | 92, 78 | 68 | 1.17 | 1.19 | Passed |
| 41107 | ae7d31e | 71, 84 | 70 | 1.05 | 2.94 | **Failed**: a false accusation |
| 41108 | c21b072 | 38, 69 | 78 | 0.73 | 5.60 | Passed |
| 41109 | 9b293b0 | 65, 125 | 74 | 0.48 | 11.02 | **Failed**: the checker |
| 41110 | 8434d37 | 108, 108 | 66 | 0.56 | 3.75 | Passed |
| 41111 | 3d7aa11 | 70, 99 | 70 | 0.84 | 2.84 | Passed |
| 41112 | 3250d5f | 103, 119 | 67 | 1.05 | 5.97 | Passed |
| 41113 | 678135d | 119, 171 | 75 | 0.66 | 2.68 | Passed |
| 41114 | a3b3ce2 | 161, 110 | 69 | 0.34 | 5.99 | Passed |
| 41115 | 4d84559 | 102, 88 | 76 | 4.55 | 2.00 | Passed |
| 41121 | a880ae3 | 99, 125 | 78 | 0.56 | 1.21 | Passed |
| 41122 | 58515b0 | 121, 127 | 67 | 0.53 | 2.90 | Passed |

These 17 runs made 1,224 faults, and the checker judged 832,677 writes, 443,841 reads, 1,319,007 queries and 367,012 events. No failed seed was run again: each defect has a test of its own.

| Other runs | Commit | Load | Result |
|---|---|---|---|
| `TestChaosScripts`: mirrors, rot, clock-relay | e94e131 | 18, 37 | Passed |
| `one-provider`, seed 42001, 45 s | Before 707eac0, and after | 107; 124 | **Failed**; passed |
| A provider comes and goes | 2c27972 | About 90 | Passed |
| A power cut 20 and 80 ms into a retirement | Before cf305ad | About 110 | Passed; **the pool waited** for the retired seat |
| At 20, 80 and 400 ms | 707eac0 | About 70 | Passed; **the book waited** until a node was added by hand; passed |
| At 20 and 80 ms, and three times at the answer, with the manual's step in the test | ae7d31e, 485d08d | About 80 | Passed. All three at the answer needed the step |

## Changes that authors made to tests

Every assertion that was taken out of a test file which still exists was read against its replacement. Tests that went with their files were compared only by what their successors are named for.

| Change | As strict as before? |
|---|---|
| A subscription's hold (12b6fd5) | No. The old orders all had a retry, so none failed. One with no retry is now among them |
| `TestWaitsWhileAProviderIsDown` bounds reads' p99 in place of their median | Not for the median, which is back |
| `TestASlowSeatDoesNotSucceedALeaderThatDies` waits 3 s, not 1 s | No: a slow seat is now known only within 3 s. The rule is for speed alone, so it stays |
| Fault runs excuse the alarm `clock` | No, but it accuses nobody |
| A leader's false commit index raises no alarm; a fork no longer halts the pool; a checkpoint of another history convicts nobody | Yes. The behaviour changed on purpose, and the judge still fails on a second certified history |
| Pool time, with clocks logged twice a second; founding a book by command; disk errors excused only on bad disks; snapshots in turns | Yes |
| Torn appends; built-in credentials with the book cut off; re-plans of off-nominal flights; reused ids; hazards' reach | Stricter |
| Presumed credentials, lanes, screening, timetables, long heads, editions by amendment, rolling back a release | Gone with their mechanisms. A head over 16 KiB is refused again, as the manual says |
| The index's brute-force model | Nearly: its check of an activation uses the product's own `withoutPast`. The checker has its own |
| The feed's tests; routes; the console; released data; the book's snapshots | Yes, for the new behaviour. A change may now be encoded twice |

## Repeated after the last fixes

The check was repeated independently of the work on the code. Each seed ran once, for 2 minutes, with the default faults and `peak` at 0.002, on the newest commit at its start. The first five ran alone, and the rest three at a time, or five for a minute, beside other work. Only the last three have the last fix to the log, ae1d502.

| Seed | Commit | Load | Faults | Longest stall with a majority, s | Longest wait once one was back, s | Result |
|---|---|---|---|---|---|---|
| 51601 | 708ebcc | 90, 88 | 46 | 0.52 | 0.65 | Passed |
| 51602 | b42379d | 79, 88 | 44 | 0.82 | 0.36 | Passed |
| 51603 | b42379d | 88, 22 | 49 | 1.90 | 0.48 | Passed |
| 51604 | 1a053a0 | 22, 26 | 47 | 0.53 | 0.83 | Passed |
| 51605 | 6bdf904 | 31, 61 | 42 | 0.33 | 0.99 | Passed |
| 51606 | 2b76cca | 58, 137 | 44 | 1.81 | 10.98 | Passed |
| 51641 | 2b76cca | 61, 130 | 44 | 0.55 | 6.11 | Passed |
| 51621 | 2b76cca | 61, 128 | 39 | 0.54 | 15.19 | Passed |
| 51607 | aa02df7 | 140, 159 | 38 | 0.62 | 11.99 | Passed |
| 51642 | aa02df7 | 130, 118 | 45 | 2.61 | 1.44 | **Failed**: two providers stopped |
| 51622 | aa02df7 | 128, 150 | 40 | 0.41 | 6.02 | Passed |
| 51608 | aa02df7 | 159, 114 | 42 | 2.21 | 5.66 | Passed |
| 51623 | aa02df7 | 150, 84 | 53 | 0.55 | 0.83 | Passed |
| 51643 | aa02df7 | 118, 119 | 46 | 0.51 | 1.84 | Passed |
| 51609 | aa02df7 | 114, 113 | 50 | 0.51 | 1.29 | Passed |
| 51681 | ae1d502 | 74, 78 | 48 | 1.58 | 5.88 | Passed |
| 51671 | ae1d502 | 74, 78 | 41 | 0.56 | 1.06 | Passed |
| 51661 | ae1d502 | 74, 78 | 43 | 1.30 | 0.47 | Passed |

**Seed 51642 found a defect that is not fixed: a liar and a charter change together stop honest nodes.** No answer was wrong, but outcome 4 does not hold in this case. A twin cut two providers off from the other two, and one of them replaced its key there, which made charter 6 on a bare majority. The other history won. All six nodes of the two providers raised `undone` and began to rebuild, and then stopped with `history`. They were still stopped when the run ended, over two minutes later. A node saves `charter.json` once it has applied a change, certified or not, and `checkRoster` takes a log that lacks a saved charter for one whose disks went back. A fix must tell an undone charter from a lost one. The seed was not run again, and no repair by hand was tried. It was [fixed later](undone-charters.md).

These 18 runs made 801 faults, and the checker judged 546,011 writes, 288,659 reads, 242,680 queries and 203,623 events. Each run also judged drones' positions, obstacles, shared queries, revoked credentials and late writes, and each had answers with only a majority and a spell of twins. So they bear on the middle column of the table of promises, with these gaps:

- With the load near or over 130, three runs took 11 to 15 s to clear a flight once a majority was back. No rule limits that wait, and its cause was not sought.
- Only 2 overlaps were kept in the air, so the rule that they never grow was hardly tried.
- No provider was admitted or removed, and promise 11 met no bad neighbour.
- The last fixes to the log are for rare schedules from the simulation, which no run aimed at. These runs show only that they broke nothing common.

The tests that changed since the first reading were read against their commits.

| Change | As strict as before? |
|---|---|
| The checker lets a write with no outcome, sent before a lie, be undone (2a98c37) | Looser in that case, and rightly: such a write can land during the lie. Five more planted faults, which were not kept, were all caught: `undone` shown before the lie; a flight read as certified before it, or after it, and then undone; and a certified flight undone after an unanswered repeat, or activation |
| The new search for an order (2a98c37) | Yes, by reading. A search that was narrowed or ran out of time fails the run |
| `TestChaosWithAPowerCutDuringARetirement` waits 3 s before it reads a node's status (b23dc34) | **No.** It no longer sees a node that asks for a new sibling too early. Every answer is still judged |
| `TestAlertsAndTheRunbookNameRealMetrics` has one provider, not three (fd7a6ee) | Nearly. It makes the same assertions, with no rivals |
| The test of a subscription's hold went with its rule (587d2aa) | Yes. The late order that the rule got wrong is now tested |
| A test of ids is skipped when answers are held to the standard's definition (7e6342b) | Yes by default, where it still runs |
| The console's steps; the book's failed writes; the layers of imports after the move; the rest, up to ae1d502 | Yes, or stricter |
