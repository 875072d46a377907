# A seat or a leader that keeps stalling

## The problem

One node runs for half of the time, in stalls of 50 to 500 ms. If it was a seat or the leader, the peak's p99 was about 450 ms.

The two figures were alike because they had one cause. These are the p99s of all calls by provider, from `airpact bench --scale 0.04 --round-trip 30ms --duration 20s --warm-up 10s` on five cores:

| The node that stalls | Its provider | The other four |
|---|---|---|
| A seat | 578 | 75 to 83 |
| The leader | 582 | 61 to 71 |

Followers give a leader up after 150 ms of silence, so a stalling leader is soon a stalling seat. Four other seats then certify without it. But its mirrors get their entries and their read rounds from it, so all that provider's callers wait, whichever node they call. A mirror turns to its rivals only after 250 ms, and goes back as soon as the seat speaks. It claims the seat only after 750 ms or more.

## The measure

Package `stalls` has a timer at every 50 ms, and counts how late that comes. A node keeps stalling once it has lost 200 ms, at a half-life of 2 s, **without its longest stall**. It is worse than a peer if its loss, at a half-life of 10 s and again without the longest, is three times the peer's whole loss. Each node tells both figures in its statuses.

Leaving out the longest does two jobs. One pause counts for nothing. And if all nodes are stopped together, a sibling's last word may lack the latest stall, but is still no less than this node's figure.

| Option | The catch |
|---|---|
| Peers time a node's silences, as they already do for status | They cannot tell its stalls from their own, or from a bad link, and see none under 250 ms. A rival's word would move a seat |
| The kernel's count of stolen time, alone | It misses a stopped or throttled process, and only Linux has it |
| The core times its own beats | It would count waits for its own lock, each log would have its own figure, and every simulated schedule with a pause would take another path |
| **One timer for the process, which the core is told of** | Older schedules do not meet the new rules, so they have schedules of their own |

A stall first counted from 30 ms. At scale 5 on separate machines the usual slow machine has many stalls of 5 to 50 ms, so it now counts from 10. In traces of three sound nodes there, the latest of 122 timers was 8 ms late. With 15 nodes on five overloaded cores, nothing moved in 40 s at either limit.

**Late timers were not enough.** In two later runs at that size, a machine lost 39% of its time to its host, and kept its callers and its place as a holder. The likely reason is that a host stops one processor at a time, and any other can run the timer. So what the kernel counts as stolen in a second, beyond 15%, now counts as one stall. Counting all of it would have made every rented machine a poor heir.

That rule has not run on separate machines. Their kernels' counts were replayed through it. It marked that machine for 67 and 89 s of the two runs, and no other. In two longer runs it marked one of the fifteen 4 times in 448 s, and 10 times in 691 s.

## What moves

1. **The lead.** A leader resigns if a majority of seats are far steadier, at most once in 30 s, and lets others stand first.
2. **The seat.** It is offered to a far steadier sibling, by the offer that [spreads seats over zones](zones.md), even while a provider is down. A stalling node is no heir, and waits a turn to claim a dead seat.
3. **The mirrors.** If the seat cannot move, and has lost 2 s, its mirrors deal with the other seats themselves.

No new step reaches the log, and the three new fields of a status may be ignored, so there is no gate. A node of the last release tells no figure, and is never taken for steady.

These figures are from the simulation, with ten seeds of 20 s and writes at the sound nodes. A calm write takes 48 ms. Each cell has the share of writes over 120 ms, and the p99 from the fifth second on. [A patch](stalling-seats-figures.patch) has the test.

| What stalls | Before | Lead and seat | And the mirrors |
|---|---|---|---|
| A seat | 5.0%; 314 | 0.5%; 49 | The same |
| The leader | 6.5%; 348 | 1.5%; 49 | The same |
| A seat, of three providers | 36%; 474 | 3.7%; 50 | The same |
| A whole zone, with one seat | 7.8%; 355 | 4.0%; 306 | 1.7%; 80 |
| The leader, where providers have one node | 1.3%; 50 | The same | The same |

A seat moved 0.9 to 2.3 s after its stalls began, and 1.1 to 4.2 s in a pool of three, whose every step waits for it.

At scale 5 on fifteen machines, a seat moved about 1.6 s after its first stall, and a leader's about 1.1 s after. Nothing else moved.

The last row shows that **the first rule gains nothing in long stalls**. It matters for those under 150 ms. Followers replaced such a leader in 1.7 to 3.4 s, and then rested for 10 s or more. It now resigns in 1.2 to 1.9 s, with no rest for the next.

## The zones

Five seats stand two, two and one. If the one that is alone stalls, any move puts three in a zone. Of three providers, every seat is alone.

| Option | The catch |
|---|---|
| The seat says that it is leaving, as one with a slow disk does | Any sibling may claim, even one that stalls or crowds a zone |
| It never crowds a zone | One seat in five could never move, and none in a pool of three |
| A rival moves into its zone first | Never crowds a zone among five, and cannot help three |
| It moves, and ordinary placement mends the spread | Crowded for over 3 s, and for good if the whole zone stalls |
| **It moves only if a rival in the heir's zone says that it will fill the one that is left** | Chosen. A zone was crowded for 0.2 s as a rule, and 0.65 s at most |

If a zone stays crowded for 10 s, a stalling node is an heir after all.

`model/zones` searches 4.6 million states: every safe placement, with every set of stalling machines. It broke the first two versions. In one, a second stalling seat took the place that the rival was to fill. In the other, the rival stalled too, and its own heir was no better. So while a zone is crowded a stalling seat moves only to even the spread, and only a steady heir can fill a zone.

## A host that starves all

With all nodes stopped together, no seat was offered in 20 seeds of a minute. With each stalling apart for half of the time, one seat of a hundred was, in the first second, before its sibling had had its share.

Real machines differ, and change. In this simulation each loses up to 40%, and 10% on average, in stalls of 5 to 200 ms. These are means of eight seeds of two minutes, with writes at every node:

| How much worse a node must be | Shares fixed: moves; elections; p90; p99 | Shares change about every 20 s |
|---|---|---|
| Nothing moves | 0.1; 0.1; 113; 224 | 0.1; 0.1; 113; 218 |
| **3 times** | 3.2; 0.5; 80; 208 | 5.5; 1.5; 102; 219 |
| 6 times | 2.6; 0.6; 87; 213 | 4.1; 0.5; 116; 222 |
| 10 times | 2.4; 0.1; 86; 212 | 2.0; 0.1; 111; 221 |

So such a pool moves a seat two or three times a minute, and its p99 gains nothing, since every machine sets it. **That is the cost.** While a seat moves both its nodes count, so for a few tenths of a second each time, the loss of a zone can stop the pool.

## Mirrors that go round their seat

A first version [did so as soon as the seat kept stalling](stalling-seats-avoid-at-once.patch). With a whole zone stalling it had 0.7% of writes over 120 ms, against 1.7%, and it changed little where the seat could move. It lost on a risk that was not measured. An overloaded seat has late timers too, and its mirrors would load the other seats, whose mirrors might follow.

It also left a mirror that could reach no rival unavailable, although its seat served. A mirror that proves no round now goes back.

## At the peak

`airpact bench --round-trip 30ms` on 32 quiet cores, with new seeds. The later build also has the changes to [holders](stalling-holders.md) and [callers](away-from-a-stalling-node.md). On five cores, moving the seat alone took the p99 from 517 to 321, and all three took it to 165. A run marked * is void. No request failed, and no answer was wrong.

| Clearance p99, ms | Before, 15 s | After, 25 s | After: the worst second's p99 of writes, from the fourth on |
|---|---|---|---|
| `slow-seat` | 518* | 233*; 144; 69 | 281*; 62; 70 |
| `slow-leader` | 815* | 263*; 310*; 253 | 137*; 81*; 61 |

The host withheld 130 to 164 s of processor time in the first run of each row. **The target of about 120 is missed in five runs of six.** In the runs that are not void, only the first two seconds have a p99 over 70, and they are 8% of such a run. No run of a minute was made.

## What stands in the way

- **The first two seconds.** A rule that ignores one pause must sit through two or three stalls. A leader's first long stall also costs everyone an election, of about 0.3 s.
- **A node that every entry needs.** In a pool of two, no seat is offered. In a pool of three, a provider with one node has no heir. All then wait through each stall, since going on without that seat would give up certifying. Test: `TestKnownIssueAStallingNodeThatEveryEntryNeedsSlowsAll`.
- **A seat that the spread holds back.** A tester found two cases on real processes. In a pool of three whose seats had just spread, the seat stayed for all 25 s, and everyone waited. A minute later it moved in 1.6 s. By reading, a rival fills no zone within a minute of its own last move. And while any zone is crowded, a seat elsewhere stays, even if its move would do no harm. Among five its mirrors then go round it: their p90 was 37 ms, against 21.
- **A provider's only node** holds up its own callers, in a pool of any size.
- A node counts as steady only once it has run for 10 s. At first that held only for what it told its peers, so on a starved host a restarted mirror went round its seat.
