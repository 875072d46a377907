# Trying to break the two witnesses

A second reader went through [the book's witness](book-witness.md) and [the seats' notices](seat-witness.md), looking first at what their models leave out. That is where every fault was.

## A loss of confirmed writes

A book's leader commits a move only once the pool has stopped naming the node that loses its seat. But it looked for moves after its *commit*, and took the seats from what it had *applied*. Between the two it saw no move and the old seats, so it named that node again, and then stopped waiting for it. A power cut before the next petition, with the leader absent and one old disk, then gave two histories in the simulation.

No schedule had found it, since the loss needs three faults within about 100 ms. So the simulation now checks the invariant itself at every commit and every petition: each node that the pool names has stored each committed entry. Over a fifth of 100 schedules that move seats broke it. None of 300 does now.

A new leader could do the same with a move that its predecessor had committed. It cannot tell whose seat that takes until it has applied the entries before it.

| Option | Verdict |
|---|---|
| Propose nothing until then | It may have to drop a dead holder to commit those very entries |
| Wait for the outgoing seats too, until the move ends | It changes the commit rule at every node, for a rare case |
| Name nobody until then | Chosen. That is always safe, and a recovery in that moment waits as it did before there was a witness |

## Waits that have ended

| Wait | Cause | Fix |
|---|---|---|
| After a power cut, one node of a book is gone and a second is empty | The whole node would not recover from one that was known to lack entries, which could not get the last entry without a leader. The simulation had restarted nodes so quickly that they received the dead leader's last messages | Only two nodes that both lack entries refuse each other |
| A book of one reboots while a new node is silent, and `--trust-disk` does nothing | A recovery needed some sibling to answer | The only seat may be trusted alone |
| A provider is removed and admitted again, and later loses a machine in a power cut | The pool had forgotten its holders, and its leader had not | A leader names them again under each new charter |
| A mirror's disk hangs, and later two providers go down | The seat still heard that mirror, so it gave no early notice | A mirror reports a stalled write, and then counts as missing |
| A former seat returns slowly, while its sibling counts toward a bare majority | It still thought that it had the seat, and its new notice voided its sibling's | A node gives no notice while it hears a sibling with a later id |

The first three were seen on real processes, and the others in the simulation.

## What stays open

A provider that lists its third node must give notice from then on. With two providers down it cannot until that node runs. Excusing it would need a recovery to know since when the node was listed, which is not modelled.

## What held

- 150 schedules of 15 nodes, each with two rounds. Three providers went on alone through crashes, pauses, moves, additions and retirements. Then the seat of one was cut off, and every disk of the other two was put back, once or twice. No answer was lost. The pool answered without that seat's return in 79 of the 300 rounds.
- On real processes: a pool upgraded from 280435f with disks from before the upgrade put back, four power cuts in a row, a frozen node that woke after its siblings had recovered, a restore, and a book that grew to four nodes and shrank to one.
