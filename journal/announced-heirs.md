# An heir is announced before its claim

## The problem

Two seats' machines fell silent just as a third seat was restarted in the ordinary way. Thirteen nodes ran, three of them seats that voted and had a leader, and nothing was cleared until one of the two returned. In a pool of three, one dead seat was enough. [Spreading the seats](zones.md) makes more handovers, and loses two seats at once as a matter of course.

The leader had logged the heir's claim, since it had not yet missed the two. That entry must be held by three *other* providers' seats. Otherwise a power cut could leave only the heir knowing of the move, and a recovery would go without it as a mere mirror. Only two others were left, and the log waited behind the entry.

## The options

| Option | Result |
|---|---|
| Count the old holder as a witness | It becomes a mirror, and any mirror may lose its disk. `absent.pml` loses a clearance, under `OWN_MOVE` |
| Count the old holder as a seat for the budget until the move is certified | Safe, but a weaker promise |
| Drop the entry by a change of leader | Every leader holds it. And the two may only be cut off, and have committed it |
| Ask every seat afresh before logging the claim | Narrows the window from about 150 ms to a round trip, and does not close it |
| Let a bare majority start the move, have the witnesses guard its end, and abort it if they are gone | An abort is a second way to end a move. A liar could end it on one branch and abort it on another, and no seat would have dropped a claim, so none would doubt. The Raft library cannot go back either. Not modelled |
| Each seat syncs a note of the heir in its own state, and says so in its status | Closes it. But nothing could safely clear a note whose claim was never logged, so a later power cut would wait for a mirror that had long been dead. That is how [notices](every-seat-answers.md) failed |
| **Log an announcement first, and the claim only once three others hold that** | Closes it |

The witnesses never needed the move itself. They need only to be able to tell a recovery that this node may have a seat. An announcement says that and changes nothing, so the log never waits for it.

## The rule

An announcement is a claim that follows no seats, so every release takes it for void. A node that holds one names its heir to every recovery, until it applies the next checkpoint. The leader lets no checkpoint come between the announcement and the claim. Snapshots are taken only at checkpoints, so none has to carry an announcement, no format changes, and one that comes to nothing is forgotten within two seconds.

The leader marks the claim as announced, and seats take its word. That gives a liar nothing, since any one peer could already call the entry committed.

It is used from pool version 6, since an earlier program forgets a void claim as it applies it. A dead seat's move is not announced, because three other seats are then a bare majority anyway.

## The models

| Model | As built | Broken on purpose |
|---|---|---|
| `absent.pml`: five providers, three entries, every disk that the budget allows | 1.2 million states, no loss | A loss if recoveries do not heed announcements, or if only two others hold one |
| `move.pml`: three providers, with elections and recoveries | 9.3 million states, one history | Two histories if a checkpoint may come between |

## What it costs, and what it leaves

A handover takes one more commit, which is about 45 ms at a round trip of 30. The old holder votes meanwhile, so no clearance waits for that.

In the simulation, a minority of seats die at each 5 ms of a handover, in pools of three and five, and the rest always go on.

If the *heir* dies with two seats once its claim is logged, the pool still stops. No rule can help once the move's end is logged too: those three are a majority of the new seats, and may only be cut off. It is the known issue of three dead seats.

## Wrong guesses

- **That holding up checkpoints keeps them out.** The leader queues a checkpoint for up to 2 ms, and an announcement passes the queue. So the leader now looks at its log before it adds the claim, and announces again if it must. Two hundred handovers at a light load never met that case, and its test has to aim at it.
- **That announcing again would do by itself.** At a round trip of a second, a checkpoint falls into every wait. So both are needed: the look for safety, and the holding up for progress.
