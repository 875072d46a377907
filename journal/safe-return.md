# Letting a node vote again

## Problem

Raft assumes that a disk never goes back. A seat restored from a backup has forgotten votes and acknowledgements, and its disk looks fine. Two such seats and one lagging seat can elect a leader that lacks a cleared flight. The same node must still vote at once after a plain restart, and a pool that lost power everywhere must return with no one's help.

## Options

These were weighed by argument and by the model, not by speed: only one of them is safe.

| Option | Verdict |
|---|---|
| Trust the disk | Loses acknowledged entries. [can-the-tests-fail.md](can-the-tests-fail.md) shows which tests see it |
| Ask three proved peers what they hold, then vote again under the same id | Unsafe, see below. Never built |
| The same, but make those peers move to a new term | Safe, but every return forces an election, and so one provider could force them without end |
| **Take a new member id if there is a leader; hear from every seat if there is none** | Chosen |

The second option was the starting plan. It fails on an acknowledgement that is still in flight: the seat acknowledges entry e to the leader, rolls back, and asks three other peers, none of which has e yet. One of them then gets e, and the leader counts it, itself and the old acknowledgement. The returned seat and the other two can now elect a leader without e.

## Choice

A mark in shared memory holds the number of the last synced write. A disk at or past the mark is proved. Any other starts a new lineage, because otherwise an older backup with a higher number could pass later.

An unproved node never uses its old id while there is a leader. It catches up as a mirror, and claims the seat under a new id by joint consensus. That is the same code that moves a seat to a mirror, and the same that rescues a seat whose term is above the leader's. The leader forgets the old acknowledgements with the id.

With no leader, it hears from every other seat twice: once for their terms, and once after all have moved to a fence above those. It then backs no candidate below the most that any held. A first start is just this case, with empty logs.

The price is that a pool needs every seat up, once, after all its machines have rebooted. `--trust-disk` is the administrator's way past that.

## What went wrong

The first 300 simulated schedules found no wrong answer but nine stalls (fixed in ef4d5b2):

- A fence left two seats in a term above the leader's. They could not follow it, it still counted them as answering, and no one could be given a new id.
- A seat that had caught up from a peer told the leader so once. When that message was lost, the leader probed for ever with entries that it had dropped. It now says so at every heartbeat that shows the leader to be behind.
- In a pool of three with one seat down, a lagging seat waited for two rivals to vouch for entries, and there was only the leader.

The simulation then passed 1,200 schedules while the rule was still unsafe. With asynchronous writes, the library sends a request for votes before the candidate's term is on its disk, and the fence is picked from terms on disk. The model found two leaders in one term in 26 steps (fixed in 9484dc7). The guess had been that random schedules would reach whatever the model could; they did not.

Candidates were first ranked by the length of their logs. Under load each seat's news of the others is older than its own, so all thought themselves first, and 19 of 20 simulated failovers split the vote: 323 to 467 ms, against 170 to 179 ms when ranked by member id alone (940515e).

## Answering for the old id

While a seat moves, decisions also need a majority of the outgoing seats. A node that had replaced its own id no longer answered for the old one. So one more failure during the move stopped the log although a majority of nodes was well, and if that failure was a removal, for good. `TestAProviderIsRemovedAtEveryMomentOfASeatsReturn` showed it in 4 of 20 timings.

| Option | Verdict |
|---|---|
| The leader logs nothing else during a move | Pauses all writes for two round trips at each reboot, and does not help when a seat dies |
| Every node counts the new id in place of the old | Less code, but unsafe beside a node of the last release, which forgets its vote on taking an id |
| **The node answers under both** | Chosen (27a4d90). The node that makes the promise is the one that must keep it |

The first guess was that this is safe as it stands, since the model already lets a claimed seat keep its id. That holds for a node that has not voted since it started. A stranded seat is a voter, and went back to the leader's term on taking its id: it could vote in one term as the old id and again as the new. Now it goes back only if its term and vote are as they were when it claimed. A voter that finds a newer id of its own simply takes it, which replaced the recovery of a seat that had restarted after claiming.
