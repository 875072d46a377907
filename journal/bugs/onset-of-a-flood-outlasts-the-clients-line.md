# The first second of a flood can outlast the Go client's line

**Open.**

**Found by** `TestAtThreeTimesItsCapacityAPoolShedsOnlyOrdinaryPlans`, which failed now and then while overload was being worked on.

**How it showed.** From 55 to 802 ordinary plans, of about 150,000, got no status after exactly 2 s, where each should get 200 or 429.

| Build | Runs that failed, of those that measured a capacity of 2,100 or more | Of those that measured less |
|---|---|---|
| b2356c98 | 1 of 3 | 0 of 9 |
| 3f7d39a1 | 2 of 12 | 0 of 14 |
| That, without [the core's inbox](../the-cores-inbox.md) | 2 of 6 | 0 of 6 |

Most of those ran beside others, each on cores of its own. So it is older than the cures for overload, and our first suspect, the inbox, is not the cause. Two more runs collapsed altogether, while a second copy of the test shared their one core.

**Cause.** Six runs printed each call of over 1.5 s. All of those calls were due in the flood's first second. A line sheds only once it has stood for 1 s. At 2,500 calls a second for each node, the client's 1,024 connections are all waiting after 0.4 s, and later calls queue in the client. The node must then refuse that backlog on a core which the flood already keeps nearly full. A quicker machine measures a higher capacity, and so fills the connections sooner. [An earlier fix](../goodput.md#the-first-two-seconds-of-an-overload) shortened this wait, and did not bound it.

**What to try.** Let a line also stand as soon as one operator has about as many in it as its client has connections. That must still serve a burst of one to two seconds' work whole, so it needs `burst`, `storm` and `go-5` beside it. The test is right, and stays as it is.
