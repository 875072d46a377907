# One node that was down at a gate made its siblings discard every track and route

**Found by.** Independent testing of 34ed3f93.

**How it showed.** One of a provider's three nodes was down for repair while the pool passed the gate to version 6. The other two cleared flights and answered reports, with no alarm. They kept no route, and threw each track away 75 s after its reports. Upgrading the third node later mended neither.

**Cause.** There were two. The book's gate waited until every sibling had said that it ran the version, and a node that is down says nothing. And routes and tracks went by the book's version, while the manual and the rest of the node went by the pool's.

**Fix.** The book passes its gate once most of its nodes are up and run the version. A node that has been silent for 10 s does not count, although its program is known: the gate stops each straggler, and the book may be running on a straggler's vote just then.

That leaves two cases in which the book lags: one upgraded node beside two stragglers, and a gate that the pool has not certified. So a route is now kept once either log is at version 6. A sibling that lacks the version answers nothing after the pool's gate, and its book stores records without reading them.

**Not chosen.** `Book.PoolVersion` could have followed the pool's settled version, which would have mended every record at once. But several rules rely on all siblings seeing the version change at one entry of the book's log, and a value that a chore copies from the other log has no place in that order.

**Cost.** A straggler now leaves the book too, once two siblings are upgraded. If one of those two is then lost, the book stops until the straggler is upgraded. The runbook already counted a straggler as down.

**Tests.** `e2e.TestABookPassesTheGateWhileOneOfItsNodesIsDown`, `releases.TestABooksGateNeedsMostOfItsNodesUpAndUpgraded` and `provider.TestARouteIsKeptWhileTheBookIsBehindThePool`. The end of `rollThroughGate` demanded that a book wait for its last straggler. It now demands that the book pass without it and serve load, and that the straggler still answers nothing.
