# A fork whose liar falls silent can wait for a fourth provider

**Found by.** An independent reading of 89deb96. This is open.

**How it showed.** A liar forked the pool into pairs and fell silent, and one honest provider was down. After forks of up to 4 s, the other three resumed in 36 simulated runs of 40. In the rest, the lone seat of one branch led, and the pair of the other could not follow it.

**Cause.** The pair go back to their snapshots on a leader's word. If those are of their own branch, they would have to give up their whole disks, which takes the word of two rivals.

**Why it is left.** The lone seat may itself be the liar, with two honest providers down. Two seats would then have emptied their disks for it, beyond the budget that `certified` rests on. The cure is to keep the last certified snapshot, and all the log since. That grows without limit on a bare majority, and was not built. A fourth provider's return ends the wait.

**Test.** `TestKnownIssueAForkWhoseLiarFallsSilentWaitsForAFourthProvider`.
