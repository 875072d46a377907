# What the long simulation found

The quick tests run 24 seeds of each schedule, and they passed after every change to replication. The first run of all
10,000 or so seeds, at d105738, failed on about one schedule in 800, and on two tests of waits. Nearly every failure of a
schedule had a change of roster beside a seat's move.

| Seed | Cause | Cure |
|---|---|---|
| Schedules 2826 | A former seat alone held the end of its move. It would not stand, and refused shorter logs | It stands when a majority has no leader and holds less. Voters refuse an ended seat, which keeps the old rule's purpose |
| Schedules 2704, 2676 | The leader saw the outgoing seats acknowledge a move's end, and a follower did not. It had one rival's word and needed two | One word stands in for the outgoing seats, in the weaker tier only |
| Schedules 324 | A seat that had not applied a removal wanted a majority of the old seats in a proof of election | It counts the seats that stay |
| Handovers 479 | A candidate with an old roster took a move for nothing, and opened a term with the wrong majority | It needs one seat more while its roster cannot explain its log |
| Handovers 1062 | A move waited for a retired node to witness it | A retired node counts as a witness. The reason given, that it answers no recovery, was wrong: see [the review](replication-review.md) |
| Handovers 514 | One seat saw a move witnessed, and the witness then lost its vote, so the leader never did | A peer that calls the move committed stands in for the witnesses |
| Disks 258 | The only seat needed its mirror's snapshot, which was damaged and waited for a checkpoint to replace it | It is read through its parity meanwhile |
| A leader with a tenth of a processor, about 9% of seeds | Probes fell into step with its 100 ms bursts, and measured 50.5 ms against a limit of 53 | A probe that misses a beat waits a random number more |

The new rules for moves rest on argument and on the simulation. The spin models did not cover them, [until `move.pml`](safety-corners.md).

A wrong guess: seed 324 passed once the probes had changed, and looked like another case of 479. It had only been
reshuffled. Any change to timing gives every seed a new history, so a cure counts only on the commit where the seed
failed, and a whole pass counts only for the core that ran it.

## Two seeds after zones and heirs

New rules moved every schedule onto other paths, and two seeds then failed.

**`TestSchedulesOfABookWhoseSeatsMove/190` was the product's.** A node found itself behind, and queued a note that its log lacks entries. It caught up before the disk had written that. The host clears the note once in each start, and found none to clear, so the note stayed on a whole log. After its next reboot the book counted it as a second holder that had lost entries, and waited for an administrator. A node now counts as caught up only once that note is written.

**`TestSoundMajoritySchedules/121` was the test's.** The fourth seat's sync took 255 ms, so a write or a read took about 520 ms of the 755 allowed. But the test waited until a node had no read at all in progress, and the load kept beginning later ones. It now also accepts a node that has proved the test's own read, and every earlier one, within the same limit.

## A stop that is still open

At 00630e0b, `TestSchedulesWithHandoversAndSlowNodes/1098` ends with no leader. No answer is wrong. In a pool of four, one provider retires the node that has its seat. Before that seat has moved, a second provider hands its own to a sibling, and the leader gives up. The other three old seats and the heir all run and hear each other, but the old seat stays in an earlier term, and nobody is elected in 50 s.

**The cause has not been found, and the fault is not fixed.** The seed reached it only because seats had stopped watching their siblings' batches, which moved its path. That rule now applies only where a leader counts work, which the simulation's schedules do not. So the seed passes again, and that clears nothing. To see the stop, run this at 00630e0b:

    AIRPACT_LONG=1 AIRPACT_SEED=1098 go test ./internal/replica/simulation -run '^TestSchedulesWithHandoversAndSlowNodes$'
