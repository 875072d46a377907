# A majority that returned cleared the same sky as its successor

One rival's notice [no longer stops a node](../two-notices.md), so the rules and tests of this page are gone.

**Found by.** A reading of the manual, which stated the limit.

**How it showed.** One provider of three founded a successor and cleared a flight. The other two came back, read its notice, logged it, and cleared the same sky.

**Cause.** One rival's notice never counted, so that no one provider could stop the pool.

**Fix.** A successor is founded only while the pool stands still, and the log shows that as a leap of its date. So one notice now counts for a minute after an outage that was long, or in which the node started. The leap is applied before any write is judged, and from then on the node proposes nothing. It stops for good, unless its administrator dismisses the notice.

That gives a liar something: if the whole pool goes down, it can keep it down until the others rename a file. It cannot stop a pool that runs, nor a node that restarts in one. Counting a notice at any start would have let it pick off nodes one by one. Having a node abstain from elections until it sees a leader would cost votes after ordinary crashes.

**What has no fix.** A majority that cannot reach the survivors sees just what it would if they had crashed, and it must then run: the pool survives any minority's crash. It cannot find a notice on its own disks either, since they were away when that was written. The same goes for a notice that arrives once the pool has been running, from one provider: that is what a liar would send. And a notice that is slower than the election leaves the old pool that long to clear. Waiting for every peer's answer at each return would only move that line, since a peer may be dead. The remedy would be a third party that both sides must ask, which the pool does not have.

**A wait after a long stop.** We weighed allowing a successor only after a stop of some length, and having a bare majority that returns from one wait for a fourth provider. It was not built. Four that return beside a lone survivor pass it, and so does a majority that was only cut off and never stopped. It also keeps every survivor down for that length. The commonest return is covered already: seats that have rebooted [wait for every seat](../../docs/runbooks/recovery.md#outages) that is not vacant, and so for the survivors'.

**Test.** `TestAMajorityThatReturnsStopsOnALoneSurvivorsNotice` and `TestOneRivalsNoticeCountsOnlyAsThePoolReturns`. `TestKnownIssueAMajorityThatCannotReachItsSuccessorClearsTheSameSky` shows the rest.
