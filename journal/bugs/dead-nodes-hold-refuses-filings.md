# A dead node's hold refused filings near a limit

**Found by** independent testing of 89deb96.

**How it showed.** Near a limit, filings got 503 for 39.6 s after a node died, on simulated time.

**Cause.** Nobody knows what a dead node drew on its standing hold, so the hold counted until it lapsed.

| Option | Outcome |
|---|---|
| A fence for all of one node's commands | Not built. It is exact, but needs a command of the index, and a live node would try again on a new basis under the same draw |
| Any filing takes the room after 1 s, as an emergency does | Lost on reading `TestAStandingHoldOutlastsAFilingWithNoVerdict`. A slow pool would let an operator pass its limit with every node up |
| A node that cannot give its hold back says so, and only silence gives up the room | Chosen |

**Fix.** A standing hold stops counting once a filing has asked for it, and its node has said nothing for 1 s. The filing makes its index fresh first, so every flight that the dead node had cleared is counted. The second is timed from the first such filing, so later ones do not wait. It is behind pool version 6, since an earlier node is silent while it lives.

**Cost.** The limit can be passed by what a silent node still had under way, which is at most its standing holds, each a 64th. A node that is cut off from its book can add no new flight, since it must save the name first. A live node writes one small record when its hold is wanted while in use.

**Test.** `TestADeadNodesHoldRefusesNoFilingNearALimit`. Three tests had used the 503 as their sign that a dead node's hold still stood. They now use a filing with no verdict, the hold's record, and the exact count of flights.
