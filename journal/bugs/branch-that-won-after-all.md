# A node ignored a branch that it had left, and that won after all

**Found by.** The long simulation, on seeds that unreleased work had drawn anew. A directed test shows it in 89deb96.

**How it showed.** After a fork, the winning branch committed nothing.

**Cause.** A mirror took its seat on one branch, and then gave way to a later commit on the other. A still later term built on the first branch, and the node stored its entries. But it ignored every peer whose commit was behind the one that it had left for. So it never applied its own move again, and the first branch could commit nothing without it.

**Fix.** It heeds a commit that its own log of a later term holds: `returnedTo`.

**What remained.** With a liar's vote, one honest seat can open a term that no rival stores. If the rest go on until they have snapshots, and the power then fails, each takes that seat's log as its floor. To follow it they would have to give up their disks on one rival's word, which a liar could use to discard certified entries. So they waited until that seat started with an empty log. They now [fall back to a certified snapshot](../fallback-snapshot.md).

**Cost.** None.

**Test.** `TestANodeCountsAgainOnABranchThatItLeftOnceALaterTermBuildsOnThat`, and `TestSeatsGoBackPastTheirSnapshotsForTheOnlyOneThatCanLead`.

The simulation was itself wrong in one schedule of forks. It asked a node for a snapshot just after that node had set its disk aside, and took "no snapshot" for a fault. It now allows that answer from such a node, until the node has caught up.
