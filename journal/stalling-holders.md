# A book beside a node that keeps stalling

## The problem

A book's write waits for all three holders, and a credential's round waits for any write that is under way. So one slow machine slows every call at its provider. At scale 5 [the book was most of what was over the limit](five-minutes-at-scale-5.md#why-the-last-were-last), and an earlier run had changed holders about 30 times a minute with no fault.

## Where the waits came from

The simulation ran a book of three, with a write every 10 ms at a follower and a pool that answers in 48 ms. Each figure is over four seeds of a minute. [The patch](stalling-holders-measures.patch) has the measures.

| Stalls | Writes over 50 ms | p99, ms | Changes of holders a minute | Time with two holders |
|---|---|---|---|---|
| A follower's, of 50 to 500 ms, half of the time | 0.66%, then 0.43% | 6, then 6 | 5.5, then 3.5 | 98%, then 98% |
| The leader's, the same | 1.18%, then 0.89% | 70, then 23 | 8, then 3.5 | 97%, then 98% |
| A follower's, of 30 to 100 ms, a fifth of the time | 7.0%, then 0.46% | 86, then 25 | 1, then 1 | **0%, then 92%** |
| The leader's, the same | 6.8%, then 0.45% | 85, then 20 | 0, then 2 | **0%, then 93%** |
| A follower's, of 50 to 500 ms, every 1 to 5 s | 1.28%, then 1.10% | 72, then 57 | 13, then 11 | 69%, then 72% |
| All three together, half of the time | 1.6%, then 1.75% | 227, then 271 | **18.5, then 0** | 6%, then 0% |
| All three, each by itself, half of the time | 52%, then 52% | 683, then 765 | 104, then 75 | 98%, then 95% |
| All three, each for 30 to 200 ms every 2 to 20 s | 1.47%, then 1.57% | 83, then 90 | 12, then 13 | 1%, then 2% |

"Then" is with the changes below. Only writes that were sent while their node ran are counted.

**The wrong guess** was that a node with long stalls is dropped and named again all the time. It was already out for 98% of the time, and its lead moved at the first long stall. The faults were elsewhere:

- **Short stalls never add up to a drop,** since each quick answer pays off some of the debt. That is the machine that was seen at size. Moving the lead alone gained nothing there (7.1%), since the node stayed a holder.
- **A leader blamed a follower for its own pause.** It woke past the deadline, with the answer unread. That cost no waits, but it left two holders for nothing.

## What was changed

| Change | Its gain alone |
|---|---|
| A node that [keeps stalling](stalling-seats.md) far more than the leader is dropped at its first lag over 20 ms, and starts at the longest time out | The first five rows. With stalls of 5 to 50 ms for 60% of the time, at 900 plans a second, a write's p99 went from 50 ms to 9.3, and a round's from 47 to 7.3 |
| After its own pause, the leader gives a lagging seat its time afresh, once for each entry | The changes of holders in the sixth and seventh rows. Their waits grew a little |
| Such a node gives its seat to a steady spare node, if it has one, by the move of a clean stop | The book has three holders again, and the spare's rounds no longer go through the stalling node |

## What two holders cost

The three rules that make holders safe are unchanged, and the model already lets a leader name any set that has everything. A node that is out still gets every entry, and is named again at once if a holder lags. What is lost is one way to recover: if one of the two holders is gone for good and the other reboots, [the book waits](../docs/design/holders.md#when-a-book-waits).

That now also lasts while a node has short stalls. It ends at most 8 s after the node's last lag, as before. Nodes that stall alike are treated as they were.

Every simulation of a book passed with its long seeds, and so did 250 new schedules in which one node keeps stalling beside the other faults.

A book knows no zones. So with over three nodes, a seat that moves may join another in its zone, as it may after any restart.

## What lost

| Option | Result | Why not |
|---|---|---|
| Stay out for up to 60 s, and remember lags for 2 minutes | The same waits in every row, and 4% with two holders in the last | A longer risk for no gain |
| [Drop any node after 40 ms](stalling-holders-40ms.patch) | The last row's p99 went from 90 to 53, and the fifth's from 57 to 6, with 17.5 changes a minute in the last row | Machines that lose power 40 to 100 ms apart would leave two holders, of which one may never return |

## The typical wait

At size a typical filing spent 10 to 14 ms on the book. The simulation gave siblings 3.3 ms between them, syncs of about 1 ms, and 900 plans a second, of which 43% write at once. These are one seed's median and p99, in ms:

| | A follower's round | A write | Messages a second |
|---|---|---|---|
| As it is | 3.6; 6.7 | 6.3; 8.1 | 5,708 |
| [Followers acknowledge to each other at once](stalling-holders-acknowledgements.patch) | 3.5; 5.8 | 6.3; 8.1 | 6,156 |
| [No longer gap between a crowded leader's appends](stalling-holders-pace.patch) | 3.6; 6.7 | 6.3; 8.0 | 5,828 |
| [A follower waits for the leader's commit, and not for all that it holds](stalling-holders-rounds.patch) | 3.4; 3.7 | 6.3; 8.2 | 5,722 |
| A majority commits. That is unsafe, and only shows the bound | 3.5; 4.0 | 5.0; 6.6 | 5,691 |

So the typical round is already one trip, and waiting for the third holder adds 1.3 ms to a write. The protocol accounts for 3.6 ms of a change and 10 of a new flight. The simulation counts no processor time, so the rest is probably waits for a core, which were not traced. None of these was kept. The fourth takes 3 ms off a calm p99, but changes what a round proves, and was not modelled.

## What stands in the way

- **Stalls that move among the nodes** are the last two rows. The first lag costs up to 150 ms whoever has it, and only the 40 ms rule shortened that.
- **A leader's stall that just starts an election.** In one of about 30 runs a stall of 153 ms left a follower alone in a later term. It needed a new id, and its writes waited up to 760 ms.
- **A machine that is evenly slow has not been shown to be cured on real machines.** In two runs of these changes at scale 5, one lost 39% of its time to its host. It was dropped and named again about ten times in 30 s, and kept its callers. [The measure](stalling-seats.md) has since come to count the time that a host withholds.
