# Receipts, the audit and the lying reader

## Receipts are signed on request

A checkpoint already has a majority's signatures, so a receipt could have been a proof of inclusion under one. That was not built. The state hash is a sum over entries, which has no such proofs, and the log holds commands and not verdicts: a refused commit is in it too. A Merkle tree would have put work into the ordered step for every flight, and made each receipt wait for the next checkpoint.

So each provider's node signs on request. It costs a clearance nothing. The price is that a receipt can be had only while the flight is open.

On five local nodes, on a 32-core machine with a load average near 60, a receipt for 18 volumes was 4.7 kB and took 14 ms (median of 100, worst 21), against 4 ms to read the flight. With one provider down it took 326 ms (median of 10). That wait is deliberate: two majorities of five can share only the liar, so a fourth signature is worth much more than the third.

Only the owner's nodes may ask. Otherwise a request would tell rivals who is interested in whose flight.

## The audit

It builds the node's own machine and ledger, so it cannot drift from them. It replayed 5,948 entries (10 MB, 5,445 reservations) in 0.64 s.

The hard part was not to accuse the honest. It passed all ten folders of a fault run, and was then run on the folders of the governance tests:

- A batch on its way while its key is replaced is skipped by every replica, just as a forged one is. One honest node held 11. The audit tries earlier charters before it calls an entry forged.
- The first version always demanded a checkpoint signed under the folder's first or newest charter. Two honest nodes failed, one of which was traced: it had saved a new charter and stopped before the next checkpoint. That check never stopped a forger, who can replace the charter files too. It now applies only to a charter that the auditor brings.

## A stale read from a bare majority

A reader that reached only a liar and one other seat could be given an old state, with no trace.

Signed notes, once a second, of what each seat holds were considered and dropped. A stale answer is false only in real time, and a liar can number its notes so that the answer precedes the acknowledgement. Binding notes to clocks would let one bad clock stall reads.

What was adopted needs no new signature. With a bare majority, a read waits for the node's own batch to come through the log, so a stale read takes two histories. Such a node also stops when checkpoints stop, so keeping both histories alive takes signing both. The second half closed another hole: a leader that split the seats two and two, and signed for neither side, raised alarms but stopped no one.
