# A successor that has moved its nodes yields to a stale pool

**Found by.** Independent testing of [which side stops](../which-side-stops.md).

**How it showed.** Two of five providers founded a successor, and later ran `move-node`. The old three then started from their old disks. Within 25 s the successor had stopped, and the stale pool cleared a rival onto one of its drones. The runbook said to keep the side that still ran.

**Cause.** Notices are shown only to whoever dials a successor, and the old nodes dial addresses that it has left. The successor reaches them, waits for a stop that cannot come, and then stops itself. In 34ed3f93 both pools went on, and the rival was cleared too.

**Fix.** A node heeds the notices of an outsider that visits it. No message changed: a visitor already showed them, in the certificate of its handshake, and the other end threw them away. A successor with no majority used to make no visits, though its drones still fly. It now makes them, and heeds no answer.

**Cost.** Whoever knows a pool's first keys can make a node check up to 33 signatures for each provider with one handshake. One goroutine does that, and visitors may fill only half of its queue.

**Left.** Visits are 3 s apart, so a stale pool can clear flights for that long before it stops. If both sides have moved all their nodes, neither finds the other.

**Tests.** `e2e.TestASuccessorThatHasMovedStopsTheStalePoolThatReturns`, `node.TestASuccessorWithNoMajorityShowsItsNoticesAndHeedsNoAnswer`, and `splits.TestASuccessorThatHasMovedStillStopsItsOldPool` in the model.
