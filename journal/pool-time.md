# Pool time that wrong clocks cannot run away with

[Three times](three-times.md) replaces the rule for leaps that this page describes.

## The problem

Pool time was the latest time that a majority's last readings had reached. A review set one provider's clock a year ahead for a second and stopped it, did the same to a second, and later put a third ahead for 0.6 s. The first two readings still counted, so every reservation ended and every plan was refused for a year. No two clocks had been wrong at once. There were two holes: a reading never went stale, and a jump had no bound.

## What was chosen

`internal/index/clock.go` has the rules. Three choices were not obvious.

**Freshness is counted in rounds.** Each other measure could be bent. Pool time stands still just when freshness matters. A count of log entries depends on traffic, and one provider can inflate it. A round needs a majority, so a minority can only make rounds as quick as the others' readings. That gives the least safe life of a reading, which is as many rounds as there are providers. With a life of two rounds, two slow providers that sent without pause would have held pool time, since three right readings were never fresh together.

**Each reading carries a stopwatch.** Without one, the only bound on a jump is a constant for each round. That is too slow after a pause, and lets a wrong majority run pool time several times too fast. The monotonic clock says how much of a step was real.

**The way back is an amendment.** Going back by itself, once the clocks agree again, would need no command. But after a run-away the drones in the air have no reservations, and a pool that refuses every plan is the safe state until people have landed them.

## Rejected on paper

- *Raise every provider's paced time to pool time at each reading.* A reading that waited in a queue is then credited with the wait, and a wrong majority gains that much each time. It is raised only to the undisputed time, and to pool time after a restart or when it is seconds behind.
- *Go by the majority's stopwatches.* With two slow clocks, each restart of a right seat would then leave pool time behind for good, by the length of the restart. The second-fastest stopwatch has no such loss, and is still capped by the majority's readings. `TestTwoSlowClocksDoNotHoldPoolTimeThroughRestarts` covers it.
- *Keep pool time running with two providers down and one slow.* It would pass a majority's readings. Standing still only frees sky late.

## What came after

These were v0.4.0's rules, and are kept for replay. [what-time-it-is.md](what-time-it-is.md) has their holes, and the rules that replaced them.

## Details that the runbook leaves out

When time goes back, drones keep their places, and their hazards are drawn afresh. Custody passes to the provider that is due by the true time, even if that is an earlier leg's. Declared volumes all start at once, and last as long as the declaration had left. An off-nominal F3548 intent keeps its OVN and its times, and the volumes that it was about to use are held for ten minutes. Plans keep their times. So a flight that took off in the leap, and has no place, becomes nonconforming, and a hazard holds its volumes for as long as they had left. Give it a new plan, and declare it `activated`. An activated F3548 intent gets the same hazard. A hazard that ran out during the leap does not come back.

Closed flights' records do not leap with the time. At most an hour's worth expire early, and one more for each hour that it stays ahead. After a long outage they are kept longer in the same way.
