# A review of replication

The package had passed its random schedules, a model check and fault runs. It was then read afresh, in full. Each suspicion got a scenario, which was seen to fail before the fix. Roster changes and pools of one and two were added to the random schedules, which found the ones that name a seed. Scenarios are in `internal/replica/simulation`: `roster_test.go`, `stalling_test.go` and `return_test.go`. No fix adds a message to the fault-free path, or changes a stored format.

## Among honest nodes

| Defect | Effect | Fix |
|---|---|---|
| After installing a snapshot, a node read its old log for a follower before the disk had dropped it | **Its mirror committed an entry that never was** | No reads until the log is dropped, and none past what was committed when they began |
| A returning seat skipped any seat that its roster did not list (seed 101247) | **A retired node and one wiped disk lost a committed entry, in a pool of three** | It waits |
| A snapshot needed a majority of the newest roster | A pool of one could not admit a second; three could not admit a fourth with a seat wiped (seed 977) | One party without a seat is not counted, and a pool of two trusts |
| So did the checkpoint that a bare majority needs | Two seats of three stopped 5 s after an admission | A majority of seats is enough for that |
| Snapshots kept only the first majority's signatures | One new key made them useless to a node that was away | Save once all have signed, or at the next checkpoint |
| A stranded seat replaced its id when the move needed the old one | A pool of two stalled for good | The leader must hear a majority without it |
| A key change voided the leader's election in a bare majority (seed 496) | Stalled for good | A leader that a majority cannot verify resigns |
| A leader unknown when its proof came stayed unknown | That seat ignored it for the whole term | Look again when the roster changes |
| A book's seat holder changed party | A voter lost for good, or a leader that no one accepted | The old party takes its seat back first; a book does not count votes by party |
| A seat that restarted after claiming a new id kept the old one (seed 2094) | With a provider dropped in the same move, no one could be elected | With no leader, it recovers into the new id |
| `voter` was true during a move | Stopping another seat then stalled the log | True once the move is complete |
| Batches under way at a key change, snapshots under another charter, and copies of batches that a seat had missed | False `bad_batch`, `bad_snapshot` and `censorship` alarms (seeds 25, 214, 326 and a fault run) | Check former keys; blame no one; do not watch for 5 s after a gap |

## With one liar

| It could | Fix |
|---|---|
| Give a returning seat the term 2^64-1, which was stored and panicked the library | Resume at the fence |
| Do the same, as the founder of a pool of one, to a wiped node | An election needs two signers there |
| As leader, feed a seat an entry of term 2^63-1 | Its word counts only up to its own term |
| Lead and commit nothing, by sending entries to two seats of five | Seats time the entries that two of them hold |
| Spoil every election: term 110 after 8 s, and no leader | Its turns to raise the term double in length |
| Log too many checkpoints to cosign | More than 32 without agreement count as none |
| Send level seats for a snapshot, during which they do not vote | Refused while a majority is no further on |
| Log an entry too large for an honest node to pass on | Bounded |
| Be sent 12,001 entries for one message, or 2,706 by restarting a feed | Bounded in each heartbeat |

## Runs

Seeds 1 to 3,000, on which the fixes were made, end with no failure, and so do 2,000 fresh ones from 300,000. Of these, 95 and 66 skip the demand for progress, as described below. Earlier rounds, before the last fixes, failed 5 of 3,000 fresh seeds and 3 of 1,200. Besides the fixes, those led to changes in the schedules themselves: the administrator hands out the charter and uses `--trust-disk` where the manual says to, a node is retired only beside a ready one, and no departure may leave a pool of two without a seat. `FuzzPeerMessages` ran 840,000 inputs in 90 s and found nothing.

## Wrong guesses

- The first backoff on terms stalled honest nodes (seed 30): a candidate used its turns at two seats at different times. Pre-votes now obey it too.
- Timing only the entries that a seat itself holds deposed no one, since the two holders are no majority.
- No defect was found in the claim's nonce, fast commit across a change of seats, `Entry.Verified`, a feed across its source's restart, `TrustDisk`, or power loss at 15 moments of a move. The driver's goroutines were read, not simulated.

Two more were found by reading and fixed afterwards. In a pool of one, a wiped seat started afresh; it now hears from its mirrors first. After a disk failure the machine was reset within a second, under any reader that had passed its barrier; the reset now waits longer than a request lives.

## Not fixed

- A removal that lands while another seat replaces its own id can leave the outgoing seats without a majority, for good. It happened once, with four seats (seed 200031 at 4e69327). The cure is for one node to vote under both ids.
- A node that misses a key change may need the newest charter by hand. The schedules' administrator hands it over.
- If a seat's node leaves and power fails before the seat moves, the pool waits for `--trust-disk`. The schedules use it, or skip their last part if a disk may also be damaged.
- Found by reading only:
  - A liar can send a snapshot slowly or without end, or hold a rival's four snapshot streams.
  - A 16 MiB message of empty fields decodes to far more.
  - Batch numbers outlive a retired node's name, so a liar can spoil a name that a rival later picks.

## Changes that authors made to their own tests

| Change | Verdict |
|---|---|
| Replay: a 6 s wait, and no batches of the leader's | Sound. The leader drops copies for 5 s, and its own always. Without the duplicate check the test fails in both roles |
| Forgery: the victim is not the leader | Sound, for the same reason. Without the signature check it fails in both roles |
| Rebuild: the waits | Sound: 3 s to stop and 3 s to raise proof, then equal hashes. The earlier forms of these three were never committed |
| The link proxy drops abandoned dials (417b563) | Sound. Established connections still deliver late |
| A 400 after the plan's end | Sound. It excuses any 400 that late, and nothing earlier |
| The stall figure counts voting seats (a55d17e) | Looser in one way: it takes the nodes' own word, so a seat that wrongly does not vote moves a stall out of the figure until the heal. Left as it is |
| A closed socket stops a proposal (eb63263) | Sound, but the standard's API lacked it. Added |
| Route tightness, 1% to 2% | Looser than needed: volumes measure 1.08% over. Now 1.2% |
