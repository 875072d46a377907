# A machine that is resumed from a snapshot votes with what it forgot

**Found by.** An independent reading of 89deb96. This is open.

**How it showed.** In the simulation, A, B and C cleared a flight as `majority`. A's disk and mark then went back together, and it met only D and E. They cleared the same sky.

**Why it is left.** Had A only been paused, from the snapshot until then, the three would hold the same bytes, and would have to serve, since two providers are down. So only the machine's host can tell.

| Considered | Result |
|---|---|
| Drop the mark at a resume | It works: that is the test's control. It takes a signal from the hypervisor, such as a generation id, which the running process would have to read before each vote. No machine that can be resumed was at hand to try one on |
| Take a long pause for a reboot | A resumed machine need see no pause, since its clocks go back with it. And a true pause beside two dead providers would stop the pool |
| Have peers notice that its statuses count backwards | D and E never heard the later ones |

Boot a restored virtual machine afresh, and never resume its memory.

**Test.** `TestKnownIssueAMachineThatIsResumedFromASnapshotVotesWithWhatItForgot`.
