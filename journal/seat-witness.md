# Notices: recovering without a seat

## The problem

Three outages of the pool waited for an administrator with only a minority down: a power cut after which one seat's machine stays down; 25 providers of which eight are down and five reboot; and a provider that returns from 12 s away to find two others down. [witnesses.md](witnesses.md) has the first model, and what no design can do.

## What was built

A seat gives *notice* before it counts toward a bare majority (`core/seat_notice.go`). A recovery counts the seats that could be hiding a decision, and goes on if they are too few, or are a bare majority that surely gave no notice (`core/seat_without.go`). None of the first model's four rules survived as written. The alternatives lost by argument, and were not built.

| First model | Built | Why |
|---|---|---|
| A notice names a term, and an election ends it | The seat ends it, once all that it held is certified | One provider could have forced elections. And a notice that outlasts terms needs no mirror at the next one |
| A sibling that has answered refuses notice of earlier terms | Three seats count only what they say after all three notices | A mirror is often in a later term for no bad reason, and a refusal can be lost with its disk |
| An election takes notice | A seat promises only near a term that four have reached, or three with notice | That model's elections were one step, which hid a hole. An absent candidate can hold two forgotten votes, and win later with a lagging fourth and no notice |
| A missing mirror is logged | Three rivals may keep the notice, each at its seat or at two mirrors | A zone that takes one node of every provider, two seats among them, leaves no time to log anything |

## What the first model left out

| Case | Rule |
|---|---|
| Moves and charters | A recovery goes without a seat only while both are at rest. An old holder counts as a seat in the budget until its successor votes |
| A liar, and forks | Only certified answers are promised. Silent providers, a liar and one old disk must be too few to certify, so pools of under five never go without a seat |
| Reads | Unchanged: a recovered seat counts only once it has reached its floor |
| One or two nodes | Such a provider gives no notice, and is always taken to have given one |
| Disks of 280435f | They know of no notice, which reads as one that stands, until the pool has certified |

These rest on argument and the simulation. The model has none of moves, forks or reads.

## What must wait

**Two providers and a third's mirror fail together.** Three providers cleared flights through this before, so it is a loss. Say that D, E and the mirror c2 stop in one moment, and A, B and C clear a flight. Power fails, c0 stays down, and all of A's and B's disks and c1's are put back, which the budget allows. Every disk that answers is now just as after a plain power cut at that first moment. So either that power cut waits for c0, or the three wait for c2. One mirror of D's is no help, since it may be put back too. Going on would count an absent disk as a harmed one, so the three wait. They resume once c2, a fourth seat, or both mirrors of D or E are back. A liar that will not keep a notice counts as one of the two. The same wait meets three providers that start alone, one without a mirror, after the whole pool was stopped.

**Six of 25 reboot while eight are down.** Those 14 can certify with no notice.

## Vacancies

A seat is vacated after three minutes, not 6 s. A provider that is away longer still needs three others to return. Between 6 s and three minutes of a provider's absence, this is lost:

| Then | Before | Now |
|---|---|---|
| The other four lose power | Resumed | Waits for the fifth, which may have cleared flights with two that forget |
| Two seats lose power, and their mirrors run on | Resumed | Resumes, since mirrors that did not reboot know that there was no notice |
| One seat reboots | Certified | Says `majority` until the fifth returns or is removed |

Notices made no code needless. Farewells serve a seat whose notice stands, and the rule for one rival's mirrors serves small pools and vacancies.

## Cost

A certified clearance waits for nothing new. A status and a stored state each grow by a number or two. The first `majority` answer waits for two more syncs and about one and a half round trips. Neither was timed.

## Evidence

The model loses nothing in eight searches, the largest of 17.7 million states, with one entry or term and one notice. Each of nine broken rules loses an entry or a promise. Its one false alarm was a disk that went "back" to a notice that it had never held.

With `AIRPACT_SEEDS=400`, every schedule and the twins passed. In 134 power cuts with a seat absent and old disks, some beside a liar, 74 had flights cleared and 60 waited. Eleven parts of the code were broken in turn, and ten failed a test at once. The test of the eleventh had let a message in flight outlive the power cut, and was mended.

A live copy of a seat has no mirrors, so it can no longer make a second bare majority by accident. Fault runs give it `--trust-disk`, so that it still lies.

## Left open

A seat that a recovery went without does not learn the others' new tenures. Two machines that were left behind with their marks could meet that seat alone. Their own mirrors would refuse them a notice, unless they had given one already or need none.
