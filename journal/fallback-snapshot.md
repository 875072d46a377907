# A node keeps its last certified snapshot

## The problem

A node leaves the losing branch of a fork by starting again from its snapshot. If that snapshot is itself of the losing branch, the node must give up its disk, which takes two rivals' word. So three honest providers [could wait](bugs/fork-waits-for-a-fourth-provider.md) for a fourth, and after a power cut [all five could](bugs/branch-that-won-after-all.md).

## Options

| Option | Outcome |
|---|---|
| Give up the disk on one leader's word | Built earlier, and withdrawn. One provider's word emptied two rivals' disks on 4 seeds of 6 |
| Save no snapshot while it would not be certified | Not built. It is ten lines, but every restart on a bare majority would replay all the log since, and the pool stands still meanwhile. That makes plain crashes pay for a liar |
| Keep the last certified snapshot beside the newest | Chosen |

## The rule

When a snapshot that is not certified replaces one that is, the store keeps the old one under a second name, `fallback`, and stops compacting there. A certified snapshot ends that, and so do 512 MiB of log. A node that must go back past its snapshot puts the fallback in its place, and keeps its log, its vote and its id.

The models have no snapshots, and needed no change. A node that has fallen back is one that never saved the later snapshots, and the rule for when it may go back is the old one. The file counts only while the log reaches back to it, so neither a crash nor an earlier release can make it wrong, and there is no gate. A fallback that has rotted is dropped, and the node is then as it was before.

## What went wrong on the way

- **The first limit was eight times the gap between snapshots.** The simulation's gap is 96 KiB, so its forks of 20 s passed the limit, and both known issues still showed. A real node's limit is now a fixed size, which is what its memory and its start care about. The two tests use that size. Every other test keeps the scaled limit, so that schedules also meet a fallback that has been dropped.
- **The longer log changed how peers catch up.** A sibling takes the log whenever it exists, so a wiped mirror replayed all of it, where it used to take a snapshot. Two tests of the simulation failed for lack of that snapshot. A node with a fallback now weighs the log against the snapshot for siblings too.
- **A first form of the tests set the limit by restarting each node.** That drew another schedule, in which the fork ended with no fallback at all. They now run the known issues' own schedules.
- **On real processes the fallback was at first never used,** in seven runs. The losers took the winner's snapshot, which a majority had signed. That fails only if the winner's log is the shorter one, so the test now files 300 flights on the losing side. Both of the pair then went back, in four runs of four.

## What it costs

Nothing while answers are certified. On a bare majority, or once after a forfeit, a node has one more snapshot and up to 512 MiB more log on its disk. Each start checks that log's sums, though it replays none of it. Going back holds it in memory. Those times were not measured.

A fork that outlasts the limit still waits: `TestKnownIssueALongForkWhoseLiarFallsSilentWaitsForAFourthProvider`. So does a node that took its snapshot from a peer during the fork, since it lacks the log.

**Test.** `TestThreeProvidersEndAForkWhoseLiarFallsSilent`, `TestSeatsGoBackPastTheirSnapshotsForTheOnlyOneThatCanLead`, `disk/fallback_test.go`, and `TestOperatorIsToldWhatAForkUndidBehindASnapshot` on real processes. `TestSeatsThatGoBackOnOneLeadersWordLoseNothingIfItFallsSilent` is the run that broke the earlier attempt.
