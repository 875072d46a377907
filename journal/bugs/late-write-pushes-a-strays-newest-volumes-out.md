# A late write pushed a stray's newest volumes out of its stand-in

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Two writes of 64 km² each were sent to a rival, and the earlier was held up. When it landed, the later one's circle was dropped with no word, and a flight was cleared into it.

**Cause.** A full stand-in kept what had arrived last. All its writes name one OVN, so arrival says nothing of their order.

**Fix, from pool version 7.** A volume gives way only if it is over, or starts before all of the new write's, and the earliest goes first. Otherwise the write is refused, and its answer has no `hazard_id`. Drones that were never cleared share a stand-in, so there only volumes that are over give way.

**Not chosen.** Refusing every write to a full stand-in is simpler. But volumes stay for five minutes after their end, so a USS that writes two each second would fill it in about two minutes, and its drone would then fly out of it.

**Cost.** A USS that gives all its writes one start is refused once the stand-in is full. So is a subject's further uncleared drone, past 100 km².

**Tests.** `f3548.TestAFullStandInGivesWayOnlyToLaterVolumesOfItsDrone` and `f3548.TestOneFoundDroneNeverPushesAnotherOutOfTheirStandIn`.
