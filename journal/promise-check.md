# Checking the promises from outside

## The problem

The checker and the fault runs grew up with the system, so they could share its blind spots. They were read against each promise, and the interface was tried again with a raw HTTP script that used none of the project's code.

## The interface

About 2,200 checks, most of them on an answer's time and shape, on pools of 1, 2, 3 and 5 nodes a provider, with other regions, resumed, and with three providers paused or killed. Two defects, both fixed in a9a12c4:

- A node with no majority in the index still made and removed subscriptions, since its book had one.
- A repeated `DELETE` of a subscription answered 404.

After 2 s with no majority, flights and queries got 503 within 8 ms. No benchmark had ever caused a `resync`. A reader that stalled through 221 changes of 2,000 volumes got the first eight, `resync`, and then the next change; a brisk one beside it got all 222.

## What the checker did not judge

**Restrictions, hazards and closures.** Following them in the history would have turned off the judging of windows, so a fault run now raises and lifts them outside it (e566f82). A build in which none of the three blocked failed a 5 s run on each.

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
