# Founding a log once

## Problem

Five former seats, started with empty disks after a power cut, founded a second index and cleared a rival into a booked sky. No alarm was raised. A recovering seat asked only the seats that its own log named, and an empty log names the first five. A first start was the same case, so nothing told the two apart. A book could be founded privately in the same way, by editing `founders`.

Neither the Spin model nor the random schedules had reached this. The model's seats never move, and the schedules harmed only seats.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Whom does a recovery hear? | The seats that it knows, and any that they name. Or every listed node | Every node. It is two lines. The price is that a power cut now waits for mirrors too |
| What lets an empty log start? | A file beside the log. Or a flag in the log's stored state | The flag. The first entry replaces it in the same write, so no crash leaves both |
| When is the record used up? | At the first synced term. Or at the first entry | The first entry. A recovery's fence raises every term, so one founder would use up its record before a slower one had seen it |
| What stops edited `founders`? | Comparing the field with the siblings'. Or a digest of the first seats, on the disk and in every message | The digest. It also covers a disk from another pool |
| Who founds a lost book again? | Any node that finds a raised generation and has no book. Or only one that saw it rise while it was fresh | The second. With the first, three nodes restored from empty folders would found it yet again |

"Never vote in a membership older than the saved charter" cannot be taken literally. The charter is saved as soon as it is applied, and the commit index reaches the disk only with the next write. After a power cut every node can have the charter and none know that its entry is committed, and then nobody would vote. So a node refuses to vote only if no log has an unapplied entry. Otherwise it votes, and stops with an alarm if it is proved fresh and still lacks the charter.

## Slow disks

With two providers down, a leader whose syncs took 700 ms resigned, and no election could finish: a candidate waits for its own sync, and gave up sooner than that. Statuses now carry each disk's write time, which is added to the measured round trip, so every timeout stretches by the rule that slow links already had. A leader with a stalled disk resigns only if the others are a majority without it.

## Evidence

With the new rules switched off, each scripted test in `simulation/founding_test.go` fails, and `founding.pml` finds both faults. The random schedules now wipe mirrors and boot them first, but 100 seeds did not find the second founding with the rules off. It needs most seats to have moved, and a schedule lasts 15 s.

Not caught: a node with another certified history whose peers have compacted past the point where the two part. It takes their snapshot with no alarm.
