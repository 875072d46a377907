# A large edition is decided at once, and written a part at a time

## The problem

[A switch](switching-editions.md) wrote every zone in one command. For 50,000 zones that took 0.5 s in the index alone, and rivals waited 2.4 to 3 s on a busy machine. The target is that their p99 rises by 25 ms at most. A burst of 50,000 changes also overflows the timelines' queue, which then searches in the ordered step.

Each zone cost about 10 µs: 2.3 to take it from its sheaf, 3 to plan, and 4.5 to write. Beside that, the running hash took 13 µs and the spatial index 2.3, on goroutines that the step had to wait for.

## The options

Only the last was built. The others lost on argument, or on that profile.

| Option | Why not |
|---|---|
| Make the one command cheaper | The profile is flat. With hashing and planning on every core, about 4 µs is left for each zone, and more for the observers. That is still a quarter of a second |
| Stage zones in the sky unseen, flip one number, and tell observers in the same command | The events alone are a hash chain and eight observers for each zone. And each of fifteen searches needs a mask, where one slip clears a flight into a prohibited zone |
| The same, but tell observers afterwards | Streams, history and the audit would show flights cleared into zones that still stood, and show new zones seconds after they had begun to refuse |
| Write in parts, and defer any plan that meets a changing zone | It needs a hidden entry for each old plan, and has emergencies wait for seconds |
| **Write in parts: all that closes sky, and then all that opens it** | Chosen. No search for a verdict changes, and each event is true when it is sent |

The last was rejected once, since "sky that passes between two zones is open between the parts". Covers have since been built for streams, and they close that gap.

## The rule

1. The `Switch` makes every check, on all cores, and gives the verdict. It writes no zone.
2. Each `Proceed`, and each reading of a clock, writes up to 300 zones. First come the staged zones, and each whose plan changes leaves a cover. Then the covers go, and then the lifted zones.
3. The import is answered when that is over. Whichever import needs it to be over sends the commands, and readings finish the work of a node that has died.

All of the old edition is closed throughout the first half, and all of the new throughout the second. So a plan that is granted is clear of one whole edition.

A query in the first half that meets nothing newly written has found just the old edition, and is answered. Any other waits for the half to end. In the second half a query leaves out the covers and the lifted zones. That is the one number that flips. [It now waits for those too](bugs/stream-removes-what-its-query-hid.md).

An edition of up to 200 zones is written at once, as before, since it needs fewer covers and no more rounds.

## What it gains

`BenchmarkSwitch`, 50,000 zones that all move, on eight threads of a busy machine:

| | The longest command | All of the ordered step's work |
|---|---|---|
| Before | 511 ms | 511 ms |
| After | 24 ms for the switch, and 1.4 ms for nine parts in ten | 639 ms |

On real processes, with five providers of one node each, an edition renamed all of 50,000 zones while a rival filed every 50 ms. The machine had a load of 120 to 280 on 32 cores.

| | The rival's slowest clearance, s |
|---|---|
| Before | 2.98, 2.99 |
| After | 0.46, 0.23, 0.41 |

The p99 was not measured on a quiet machine, so the target is not shown to be met. Nor is it known how much of what is left is the switch, and how much the machine.

## The price

- A plan can be refused by a zone of either edition for those seconds, and a departure window can be delayed by both. A refusal may name a cover.
- Queries near zones that have been written wait for the first half. So do queries of several areas, and those that are too wide for the spatial index.
- A zone that moves makes three events and not one. A stream that begins in the second half is told of removals of entries that its query did not show.
- Changes of the set by hand wait. A restriction that is published by hand under the id of a zone that is still to come keeps that id, and the zone takes another.
- The provider's quota allows for both editions meanwhile.
- The switch itself still grows, by half a microsecond a zone.

## A second check

Two faults were found by reading whatever else walks all entries, and each has a test that failed.

- **A backup listed covers** as the provider's own restrictions: 2,150 for an edition of 2,000. By the code, a successor would have flagged each as lost, and no import lifts such a flag. A listing now leaves them out.
- **Freeing a provider missed the zones that were still to come.** 450 of 600 were then written, and nobody could lift them. An amendment that frees a provider or changes the authorities now finishes all instalments first. That is one long step, but only when the two coincide.

`TestNoReadSeesHalfOfASwitch` had gone from 300 zones to 200, so nothing raced a query against instalments. `TestNoQuerySeesHalfOfALargeEdition` now does. `Index.All` does show half an edition, and so may the console's map.

On real processes an edition moved 10,000 zones. The importing provider and one other were killed at its first write. Readings finished it, and all four live providers, one of them restarted, showed the same 10,000 zones. **But a query over them waited 5.4 s.** For 50,000 that would be nearly half a minute, and queries of several areas wait anywhere.

So the pool's leader now takes over an edition that has had no `Proceed` for half a second, for as long as queries wait. Readings do the second half. Had every node whose query waits sent them, a rival could have stood behind six parts from each. The importer's siblings would not do either, since a whole provider can die. The parts cost the leader's provider no toll, and under half of its [share](shares.md). An importer that has only stalled doubles the pace when it returns.

On real processes the importer of 15,000 new zones was killed at its first write, and a rival's query took 0.86 s. With the takeover switched off it took 2.4 s. Each is one run on a busy machine, and new zones need half the parts of moved ones.

Four flights that 6fd9596b had cleared were each flagged by their new zone, after a restart and the gate. Streams, F3548 queries and a real successor were not tried between instalments.
