# Alternatives, and giving sky back

**Problem.** With one pad and one pair of layers, a hub of 24 pads carries 188 round trips an hour. A client that tries other choices itself pays a round for each, and loses races between them.

## Choosing in the index

Each plan has its own survey, and one meter pays for all. All are first tried at the least delay, in order. Only if none is clear are the windows swept, each no further than would beat the best so far. A plan can also clear by rules that the sweep does not know (the past, an overlap that is kept), so the pick is made afterwards from the ordinary verdicts. A commit that is too costly takes the path of any other: its node finds the delay and sends it again, and out of line it names one plan.

`index.TestAChoiceIsTheBestOfItsPlansWheneverItWasPrepared` compares each choice with trying every plan alone, on a copy that prepares late and one that prepares early.

At 600 an hour (`traffic.TestAHubClearsEachOrderInOneCommit`, seed 1), none of 1,203 orders was refused or costly, and the median delay was 10 s. No order was costly at the capacity of any of the nine layouts in [hub-windows](hub-windows.md#what-some-layouts-carry), on seeds 201 to 203.

## On the wire

| Nine plans of about 31 volumes | Bytes | Median to decode, search and apply |
|---|---|---|
| A table of outlines and altitudes shared between plans (ef84cbf) | 10,944 | 0.82 ms |
| Each plan packed by itself (chosen) | 8,095 | 0.59 ms |

Those are single runs on a busy machine. I expected sharing to win by far. But a pad's plans share outlines only among themselves, a first use cost 64 bytes of floats, and packing had meanwhile brought a whole volume to about 30 bytes. Doing both might reach half of this, for 8 kB every 6 s, which is not worth a second format.

An ordinary change costs what it did: `provider.BenchmarkChange` took 59 to 77 µs before and 61 to 78 µs after the change to the index, with 73 allocations in both (three alternating runs, load about 85 on 32 cores).

## Clear heights

A route cannot be moved whole, since its pads stay on the ground, so it is flown again in steps of 5 m.

Plain volumes at first stepped straight past what blocked them, all together. That was wrong advice: a take-off column that met a booked pad was told that it was clear 10 m higher, where no drone on the pad could reach it. Keeping the floors of the first and last volumes would not cure it, since a stop in the middle touches the ground too, and one volume may hold a whole flight. So they get none. It had also taken a blocked dry run of ten volumes from 16–18 µs to 60–63 µs (three runs, same machine).

## Giving back

The node does not keep a route, so it works from the volumes alone. The gap between the ends of two volumes is the longest that the stretch between them may take, and the gap between their starts the shortest. So one position is enough to move all later windows inward.

It is a command of its own, with a cut for each volume. A whole new plan would have needed a search, a new record in the book and a new fingerprint, which would end the repeats of the operator's last request.

Dropping flown volumes was the first idea. It would make a slice of cruise the plan's first volume, and so a pad, whose hazard is far smaller than a cylinder. Flown volumes are ended instead.

In 200 simulated deliveries that leave up to 9.5 s early or late and change speed within 3%, with a report each second and a margin of 3 s, no drone left its volumes. A flight made 6 writes, and its last volume was held for 36% as long (`provider.TestADeliveryStaysInsideWhatItHasNotGivenBack`). What that adds to a hub's capacity is not measured.
