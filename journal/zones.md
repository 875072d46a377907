# Outlasting the loss of a zone

## The problem

Each provider puts its three nodes in three zones, as it should. But only its seat votes, and a new pool seats every provider's first node. One node of every provider was killed, on real processes of 6fd9596b:

| Seats among them | Result |
|---|---|
| None or one | Flights are cleared within 0.2 s, as `certified` |
| Two | Flights are cleared within 0.2 s, or 0.6 s if the nodes fall silent instead. Answers stay `majority` until both dead holders are retired or started |
| Three or five | Nothing is cleared, with ten nodes running |

With seats at random, one loss of a zone in five stops the pool.

## The options

Both were put through small models first, which are in `internal/replica/core/model/zones`.

| Fault | Before | Placement: spread the seats | A provider votes through two nodes of three |
|---|---|---|---|
| A zone | Stops one time in five, or worse | Clears, often as `majority` | Clears as `certified` |
| Any one node of every provider | May stop | May stop | Clears |
| Two whole providers | Clears | The same | Clears if each other provider has two nodes |
| A provider has only its seat left | It votes | The same | It does not, which is a new way to stop |
| Old or wiped disks | Two providers, and every mirror | The same | Two providers in all, where any one harmed disk counts its provider |
| A rebooted seat | Returns through the log | The same | Hears both siblings, or returns through the log |
| A power cut everywhere | Waits for all but one provider's mirrors | The same | Waits for two nodes of every provider |
| One liar | `certified` is safe | The same | Not modelled |

If nodes die in one instant, with no thought of zones:

| Dead nodes | Sets | Stop a pool of seats | Stop with two votes of three | Of those, new |
|---|---|---|---|---|
| 3 | 455 | 10 | 0 | 0 |
| 4 | 1,365 | 105 | 0 | 0 |
| 5 | 3,003 | 501 | 0 | 0 |
| 6 | 5,005 | 1,435 | 270 | 190 |
| 7 | 6,435 | 2,745 | 1,890 | 1,050 |

### Why two votes of three lost

A seat would acknowledge only what a sibling has synced, and any two nodes could fence the third. That meets the whole goal. The first guess was that it could be a thin layer under the core, which makes three disks look like one. It cannot.

- **The book's Raft group cannot carry it.** A book that loses a holder waits for the pool to log that. A zone takes a holder from every book together with the pool's majority, so each would wait for the other.
- **Reads go round the disk.** Four fenced seats in a cut-off zone would confirm each other's stale reads, so a sibling must confirm every answer to a read too.
- **Three disks are not one reliable disk.** The model forgets an acknowledged write if a rebooted node hears only one sibling, or if two disks are harmed. So once a zone is gone, one reboot shuts that provider out. The present recovery would have to stay underneath.
- **Little could be deleted:** farewells and vacancies, about 250 lines. Marks, tenures, recoveries, claims and doubts would each have to agree with a second way to move a seat. [Notices](every-seat-answers.md) failed at just such a joint.
- **Its gate would need both designs at once.**
- **It costs time, by estimate.** Every clearance and query gains a round trip between zones, of 1 to 2 ms. Ten more nodes sync every append, which is up to a core at 500 appends a second.

Its model searches 1.05 million states of one provider, and each of five rules, when switched off, loses a write or serves a stale read. It has no pool, liar, snapshots or changes of nodes, so it is no licence to build that design.

## Placement

`core/seat_placement.go` has the rules. They change no rule of commits, elections or recovery, need no gate, and add one short string to a status. The model searches 6.1 million states: every placement, stale offers, both entries of a move, nodes and providers that come and go, a slow disk, and a liar that tells each rival another zone. A healthy pool rests after at most three moves. It takes consensus as given, and has no log, elections or timers.

| Without this rule | The model finds |
|---|---|
| Every seat answers | One provider stops the pool by falling silent during an offered move |
| The heir's zone holds at least two fewer | Seats move for ever |
| No provider waits for another's turn | A liar whose turn it is keeps three honest seats in one zone |
| Only the named heir claims | Seats move for ever |
| An offer is void once any seat moves | Seats move for ever |
| A node that gave the seat back for slowness is no heir | Seats move for ever |

| Names | Losses of a zone that stop the pool |
|---|---|
| No placement | 21% |
| True | 0% |
| One provider has names of its own | 11% |
| One provider has mixed them up | 16% |
| Every provider's are shuffled, as some clouds do between accounts | 21% |

So the manual asks for physical ids.

### Smaller choices

- **The zone is in `node.json`, and not in the charter.** There it would need a gate, and be no truer.
- **It goes in every status.** Sending it once a second saves a small allocation, but a seat would then count a new holder in no zone until the next one came, and could send a third seat after it.
- **An offer does not say `leaving`,** which would make both siblings claim.
- **A sibling that would crowd its zone claims a dead or stopping seat later than one that would not.** The first design left those claims alone, and let placement mend the spread. But the four seats in the fuller zones each have one sibling that crowds a zone and one that does not, so a restart left the pool exposed for no reason, and for a minute if it came twice.
- **A pool of two does not spread.** Either seat's loss stops it, so two zones are two chances.
- **The alarm ends with its cause,** where others stay for ten minutes. It says what is so now, and is evidence of nothing.
- **A benchmark's own pool starts spread,** each provider one zone further on. Waiting for placement would add 10 s to every run. On any other pool it waits until no seat means to move.
- **One command does not end `majority`; each of the two providers has one.** On real processes, answers stayed `majority` after the first retirement, and were certified after the second. A provider cannot vouch for its nodes just after a change of the charter.

## What was checked

- On real processes, a zone with two seats was destroyed with its disks. All five providers cleared a flight within 0.4 and 0.5 s in two runs, as `majority`, and lost none.
- The simulation cuts off or destroys each zone at every 5 ms of an offered move and of a handover. Only a zone with three seats, old or new, may stop the pool. That needed [announcements](announced-heirs.md).
- Its schedules of zones found [a mirror that went on waiting for its dead seat](bugs/stale-probe-keeps-a-dead-seat.md).
- Each rule was switched off in turn, to see its test fail. At first three did not: the tests of a certified log, of a recovery that heeds an announcement, and of the wait for witnesses. In the first two another rule had covered for the one under test, and the third had no test.
- `chaos --faults zone` lost eight zones in 90 s, with no wrong answer. Its longest stall was 0.9 s, on a busy machine. Other fault runs name no zones, since their scripts expect seats to stay where they are.
- One run of `bench zone --scale 0.02 --round-trip 30ms` failed no request, and its longest wait was 0.9 s. It was void, since the machine was busy.
