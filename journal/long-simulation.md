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

## An old seat that stayed in an earlier term

At 00630e0b, `TestSchedulesWithHandoversAndSlowNodes/1098` ended with no leader. No answer was wrong. In a pool of four, one provider retired the node that had its seat. Before that seat had moved, a second provider handed its own to a sibling. The other three old seats and the heir all ran and heard each other, and nobody was elected in 50 s. The next commit moved the seed's path, so it passed again, which cleared nothing.

**The cause** showed in a print of every pre-vote. The retirement only took away the spare seat.

1. The heir was 16 steps and one term past the leader, which is as far as a recovery skips. The move needed it, so the leader gave up.
2. Two seats stood, were refused by the heir, and took its term from the refusal.
3. A seat promises such a term only once two rivals' seats are near it, in both sets of a move. In the outgoing set, the second rival was the old seat.
4. The old seat's log ended its move, so it did not stand. It was never refused, and never took the term. It granted every pre-vote, and the other two ignored each other's.

So the rule of step 3 relied on every seat's standing sooner or later. One that is leaving or barred does not stand either.

| Option | |
|---|---|
| Count two rivals in either set | It loosens the rule by which a recovery voids a forgotten promise, and would need a model. It helps only in a move |
| The old seat stands | It could lead a pool in which it has no seat, and the other seats that do not stand would be left |
| Any seat follows two rivals' terms | Two seats that do not stand could wait for each other |
| **A seat that does not stand takes a candidate's term** | A refusal gives the same party the same power over a seat that stands, under the same allowance. Entering a later term promises nothing |

`keepUpWith` acts only on a gap of 16 steps, after four timeouts in which no peer has had a leader. With that change alone at 00630e0b, the seed elects a leader 1.1 s after the last gave up. `TestAMoveEndsThoughItsHeirIsManyTermsAhead` needs no retirement: one provider of four is down.

**Not tried.** As a pool of three seats its fourth provider, step 3 needs both rivals of the outgoing set. By reading, a dead seat and a recovery in that moment would stop the pool until the dead seat is started.
