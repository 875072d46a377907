# Checking the promises from outside

## The problem

The checker and the fault runs grew up with the system, so they could share its blind spots. They were read against each promise, and the interface was tried again with a raw HTTP script that used none of the project's code.

## The interface

About 2,200 checks, most of them on an answer's time and shape, on pools of 1, 2, 3 and 5 nodes a provider, with other regions, resumed, and with three providers paused or killed. Two defects, both fixed in a9a12c4:

- A node with no majority in the index still made and removed subscriptions, since its book had one.
- A repeated `DELETE` of a subscription answered 404.

After 2 s with no majority, flights and queries got 503 within 8 ms. No benchmark had ever caused a `resync`. A reader that stalled through 221 changes of 2,000 volumes got the first eight, `resync`, and then the next change; a brisk one beside it got all 222.

## What the checker did not judge

**Restrictions, hazards and closures.** Following them in the history would have turned off the judging of windows, so a fault run now raises and lifts them outside it (e566f82). A build in which none of the three blocked failed a 5 s run on each. Standard intents are followed in the same way (0241387). A build whose standard reads took no barrier failed 27 times in 20 s, and seeds 305 and 306 found that a node with a wrong clock answered good tokens with 401 (a3dd55a).

**Details.** The rule had just been loosened for plan A, then B, then an unanswered A. That was right: the third is a new version, B's replacement of A lets A's details be swept, and nothing acknowledged the new ones. But it also excused two real losses: from the acknowledged version itself, and after a repeat that could not land. It still raised a false alarm when only a read had shown B. Each is now a planted fault (0093133).

Still not judged: a needless `resync`, a flight that outstays its end, and any liar. Only the simulation has liars.

## Fault runs

24 runs of 150 s over 19 new seeds, two or three at a time, on 32 cores with a load average of 60 to 170. Each made 56 to 84 faults. None gave a wrong answer. Four failed.

| Seeds | Scenario and scale | Result |
|---|---|---|
| 7101, 7106; 7113, 7118; 7112 | `peak` 0.02; 0.05; 0.1 | Passed |
| 7102; 7110; 7117 | `corridor` 0.02; 0.05; 0.1 | Passed |
| 7103; 7111; 7115 | `fanout` 0.02; 0.05; 0.1 | Passed |
| 7105; 7107 | `handoff` 0.02; 0.05 | Passed |
| 7119; 7116 | `hub` 0.05; 0.1 | Passed |
| 7104; 7109; 7108 | `hub` 0.02; 0.05; `peak` 0.05 | **Failed**: false alarms. Passed after 2662459 |
| 7114 | `handoff` 0.1 | **Failed**: three 504s after 5.02 to 5.36 s. Passed with each of the two changes below |

Seeds 7101 to 7106 ran before obstacles were added, except for 7104's second run. The longest stall with a majority was 4.5 s (7104's second run, as a seat moved); six others were over 1 s.

**Honest leaders were accused of censorship.** All five alarms came within 1.8 s of the accuser's installing a snapshot or taking its seat. It had not seen a batch land, so it watched for one that the leader rightly ignored as a copy. Now a seat watches only when it remembers all that the leader does.

**Slow answers.** In 7114 the 504s of a cut came after 4.00 to 4.04 s until about when the cut was healed. Those due during the heal took up to 1.36 s more, out of order, at three nodes. That points to processes waiting for a processor; whether the nodes or the clients, which share a process with the link proxies, was not told apart.

The earlier guess for seeds 25, 34 and 36 was a retransmitted SYN. A bare listener killed 40 times did cause one connection of about 1 s in 39,000. But 20 slow connections in two fault runs, of 0.5 to 1.1 s, had no retransmission at all, and came in the same two seconds in both runs. So the report no longer blames the kernel.

What the system could mend was its margin: those writes waited out their whole 4 s at nodes that had long had no majority.

| Waiting writes end with 504 after | Result |
|---|---|
| 1.9 s with no majority, when new ones get 503 | Broke `TestADeadLeaderStaysDeadWhenTimeoutsStretch`: a write must outlast a slow failover. Seeds 7114 and 7116 ran with it |
| 3 s | Chosen (9a14dd7) |

A pass does not prove much here, since the failure came once in 24 runs. A write that waits its 4 s at a node with a majority still leaves a starved machine only one second.

**It was the clients' process.** Seed 7114 was run again, with cuts only, with the whole run on two busy cores. Each node logged how long a request had lain in its socket, by the kernel's account, and how long its handler took.

| Build | Answers that a client timed at over 5 s | Longest at any node, socket included | The slowest that both sides logged |
|---|---|---|---|
| Before 9a14dd7 | 759 | 4.06 s | 7.6 s: 0.7 s before it reached the node, 4.0 s there, 2.9 s after the answer |
| 17363bd | 98 | 4.02 s | 6.0 s: 0.7 s before, 2.8 s there, 2.6 s after |

Neither run had a wrong answer, and both failed on time. Even starved, a node overran its 4 s by less than 60 ms. The clients' one process also holds 210 link proxies and the scenario's load, and competes with 15 nodes, so its goroutines waited for seconds. At a heal the proxies let go of all that they held at once, which fits the first three. So the margin of a second stays, and the rule is not loosened: run faults on a machine with room.

## A second check, at 1f34b59

Twelve new seeds of 150 s, each run once, four at a time, on 32 cores with a load average of up to 145. They made 915 faults, and the checker judged 466,987 writes, 225,606 reads, 1,309,033 queries and 464,769 events. All twelve passed: no wrong answer, no slow one and no false alarm.

| Seed | Scenario and scale | Faults | Longest stall with a majority, s | Longest wait once one was back, s |
|---|---|---|---|---|
| 8201 | `peak` 0.02 | 79 | 2.79 | 0.91 |
| 8212 | `peak` 0.03 | 76 | 0.67 | 0.88 |
| 8206 | `peak` 0.05 | 73 | 0.62 | 1.70 |
| 8208 | `hub` 0.02 | 87 | 0.54 | 0.76 |
| 8209 | `hub` 0.03 | 73 | 0.64 | 0.58 |
| 8202 | `hub` 0.05 | 84 | 0.53 | 1.25 |
| 8203 | `corridor` 0.02 | 68 | 0.53 | 1.03 |
| 8210 | `corridor` 0.05 | 75 | 0.53 | 1.14 |
| 8207 | `fanout` 0.02 | 69 | 0.37 | 0.85 |
| 8204 | `fanout` 0.05 | 72 | 0.58 | 1.26 |
| 8211 | `handoff` 0.02 | 74 | 1.10 | 0.82 |
| 8205 | `handoff` 0.05 | 85 | 0.70 | 1.36 |

In 8201's stall, seven nodes of four providers were sending 656 ms late and another fault had stopped one of them, just after two wipes and three kills. No run used scale 0.1, at which 7114 failed.

### A pool of one

Fault runs never have one, and the schedules never harm a disk in a pool of one or two. So three real nodes were tried by hand. With their marks removed, two of them answered 503 and named the third; with the third, the pool resumed. A plain restart needed only two. No flight was lost when the seat was wiped, with or without a reboot. Without its fix, `TestTheOnlySeatReturnsFromItsMirrors` fails with a stale read.

The mirrors had a second to catch up before each wipe, as they have in that test. By reading: they are fed only what is already committed, so a wipe can still lose the last acknowledged entries. That has since been [fixed](pool-of-one.md).

### Changes that authors made to tests

The three to the simulation have since been [tightened](replication-review.md#no-schedule-is-skipped).

| Change | As strict as before? |
|---|---|
| The details rule (0093133) | Yes. It is stricter in two cases, and excuses one more: a read or an activation may show the plan in between, which proves as much as its acknowledgement. The three planted faults fail under the old rule and pass under the new |
| The simulated administrator | For wrong answers, yes: the judge runs throughout, `--trust-disk` included. For progress, no: a pass now means recovery with the manual's steps, not recovery alone. Handing out a charter restarts a node, and every node if there is no leader and they are a change behind, which could hide a stall that a restart cures. Schedules with no roster change get no help |
| The restricted retirements (801d05b, and only beside a ready node) | No, it draws fewer schedules, but it leaves out only what the manual advises against. With both limits taken out, seeds 820,000 to 820,599 still had no failure |
| The skipped demand for progress (4e69327) | No. It skipped 20 of those 600 seeds, and the other 580 passed. A skip also drops the last reads and the index's self-check, and nothing limits the number of skips. It is wider than it need be, since a party counts as damaged until the next disk fault looks again. Given `--trust-disk` in place of the skip, all 20 passed in full, so it hid nothing here. The wait itself is needed: without it, `TestAReturningSeatWaitsForOneWhoseNodeIsRetired` finds two histories |
| The overload test runs only when named (ceebe46) | No. The test is unchanged, but it was taken out while it failed for an unknown cause, and no default stage now overloads real processes. The lanes' own tests still run. One run here passed, at a load average of about 40: capacity 2,306 a second, all 200 cancellations and 200 emergencies served (p99 2.5 and 3.3 s), and no 503 or 504. That points to the busy machine, and does not prove it |
