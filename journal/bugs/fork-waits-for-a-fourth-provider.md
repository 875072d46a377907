# A fork whose liar falls silent can wait for a fourth provider

**Found by.** An independent reading of 89deb96. It is fixed for forks of up to 512 MiB of log.

**How it showed.** A liar forked the pool into pairs and fell silent, and one honest provider was down. After forks of up to 4 s, the other three resumed in 36 simulated runs of 40. In the rest, the lone seat of one branch led, and the pair of the other could not follow it.

**Cause.** The pair go back to their snapshots on a leader's word. If those are of their own branch, they would have to give up their whole disks, which takes the word of two rivals.

**An attempt.** We let a seat that is already at its snapshot give up its disk on the word of a later term's leader alone. That is one more case in `giveWay`. The test then passed, and so did `AForkAndAPowerCutLeaveALeaderThatNobodyCanFollow` and every other test of the simulation.

But the pair cannot tell that leader from a liar, with two honest providers down. So we stopped the lone seat once the pair had emptied their disks for it, or after 15 s, and brought the other two providers back. On six seeds:

| | Before | With the rule |
|---|---|---|
| Both of the pair gave up their disks | 0 | 4 |
| The four that ran then cleared flights within 30 s | 6 | 2 |

So one provider's word emptied two rivals' disks, which is beyond the budget that `certified` rests on, and its silence then stopped the other four. That is worse than the wait, and was withdrawn. No test of the simulation had caught it, so a next attempt should begin with this run.

**Fix.** A node [keeps its last certified snapshot](../fallback-snapshot.md), and the log since, so that going back loses nothing.
