# A late write pushed a stray's newest volumes out of its stand-in

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Two writes of 64 km² each were sent to a rival, and the earlier was held up. When it landed, the later one's circle was dropped with no word, and a flight was cleared into it.

**Cause.** A full stand-in kept what had arrived last. All its writes name one OVN, so arrival says nothing of their order.

**Fix, from pool version 7.** A write may push volumes out if it has one that starts later than all that is held. Otherwise it must leave at least half of the room to the latest arrivals, or it is refused, and its answer has no `hazard_id`.

| Not chosen | Why |
|---|---|
| Refuse every write to a full stand-in | Volumes stay for five minutes after their end. A USS that writes two each second would fill it in about two minutes, and its drone would fly out of it |
| A volume gives way only if it starts before all of the new write's | This was the first fix, and independent testing broke it within the hour. A USS that writes a path of 30 slices each second had 9 of 10 writes refused from the ninth on, since every future slice of every earlier write had to stay. A flight was cleared onto its newest path, which 34ed3f93 had held |
| A volume gives way if it starts before the new write's last | A late write would then push out the newest one's first slices, which is where the drone is |

**What no rule can do.** Writes with the same times show no order. One of over half the room, or a run of late writes that fills half, can still lose newer volumes.

**Cost.** A write of over half the room is refused unless its times are later.

**Tests.** `f3548.TestALargeWriteThatMayHaveBeenHeldUpPushesNothingOutOfAStandIn`, and for the first fix's fault `f3548.TestAStandInFollowsAStrayWhoseWritesAllHaveTheSameTimes`.
