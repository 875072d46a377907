# Custody went to a region that the drone was not in

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A rival got a drone's exact positions, and the desk beneath the drone got 409, in three cases. An L-shaped corridor kept 500 m outside the rival's region. A delivery came home to its provider's own polygon of 900 m, inside the rival's city. A drone stopped 3 km short of a border that its plan crossed.

**Cause.** Each was a guess that passed for knowledge. A volume was put where the mean of its corners lay, which can be off the volume. Where regions overlap, a flight entered the earlier one only at 500 m inside one polygon. And a handoff went by the timetable alone, although the index has the drone's place.

**Fix.** From pool version 7:

- A volume whose mean lies outside it goes by its corner nearest that mean.
- A flight enters a region that overlies another as soon as a volume's middle is in it. Leaving still takes 100 m, so a flight along the border does not flap.
- Custody passes to the latest leg that has begun and that the drone has reached. An off-nominal flight must have reported from the region. A conforming one is held back only while its place is over 1 km from the region, plus 50 m for each second that the place no longer stands for.

A report that moves a drone within its hazard wakes no node, so a node looks four times a second at a flight whose leg has begun and has not been handed over.

| Option | Why not |
|---|---|
| Hand over by reports alone | A drone that reports seldom, or never, would stay with its owner across every region |
| Only stop handoffs while a flight is off nominal | A late drone that did cross would stay with the region that it has left. A plan with long volumes also lets a drone wait far short and still conform |
| Give a stray to whichever region it reports from | One false fix would show its positions to a provider that its plan never enters, and custody could flap along a border |

**Cost.** A stray that leaves its custodian's region for one with no later leg stays in that custody. A flight that is off nominal and silent is not handed over, unless its custodian has been removed from the pool.

**Tests.** `index.TestABentCorridorStaysOutOfTheRegionThatItGoesRound`, `TestAProviderTakesCustodyOverItsOwnHubInARivalsRegion`, `TestAStrayThatHasNotReportedKeepsItsCustodian`, `TestCustodyWaitsForADroneThatIsShortOfTheBorder` and `provider.TestAStrayIsHandedOverOnlyOnceItHasCrossed`.
