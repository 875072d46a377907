# Calls got no answer as an overload began

**Found by.** CI, on work that was never released (0e65078e). There `TestAtThreeTimesItsCapacityAPoolShedsOnlyOrdinaryPlans` failed 4 runs of 10, with 4 to 779 calls unanswered after exactly 2 s. 89deb96 has the same rule.

**Cause.** A thousand requests joined a line that did not stand yet. They kept all of their client's connections for their 2 s of patience, and most were then refused anyway. Our wrong guesses were a slow recovery, and the cost of refusing. A table by second and by node showed that every such call came at the onset.

**Fix.** Once a standing line has refused somebody, the short patience holds for those who joined earlier too. These trials were made on that unreleased work:

| Option | Result |
|---|---|
| Refuse a newcomer at once if the head of a standing line has waited 500 ms | 6 runs of 6 passed, but the early requests still waited 2 s for their refusals |
| Refuse those whom the line's pace cannot reach in time (not built) | The pace falls fivefold at the onset, so the estimate would be wrong just then |
| Give everyone the short patience as soon as a line stands (not built) | A burst of one to two seconds' work, with nothing after it, would lose its tail |
| Do so once the standing line has refused somebody | Chosen. 25 runs of 25 passed |

**Cost.** A burst of over a second's work loses its tail to 429 if its operator goes on sending meanwhile.

**Tests.** `TestThoseWhoJoinedAsAnOverloadBeganAreRefusedOnceItShows`: without the fix the last refusal takes 2.0 s, and with it at most 1.13. `TestALongBurstThatNobodyFollowsIsServedWhole` guards the other side.

## It came back through the rule for an overload that has passed

The same test later failed in one run of CI, and then in 2 runs of 18 on a quiet machine. Each time 600 to 1,200 calls got no connection in 2 s. With the load raised, nearly all such calls were due in the overload's second or third second.

**Cause.** [A later fix](shedding-outlasts-the-overload.md) hurries nobody once arrivals fall to under a quarter of their pace. But a client whose 1,024 connections are all taken sends only as fast as the node serves, and that looked like an overload that had passed. So its requests kept their connections for 2 s. That page had rejected another rule for this very reason.

**Fix.** While an operator has 768 requests in progress at a node, fewer arrivals count for nothing. `TestAClientThatHasRunOutOfConnectionsStillGetsQuickRefusals` has refusals after 2.0 s without it, and within 1.16 s with it. On a quiet machine the real test then passed 18 runs of 18, in turn with a build without the fix that passed 16. A client with fewer connections can still meet the old wait.

**Cost.** A burst of over 768 requests that has not drained after a second loses its tail, if its operator sends anything more meanwhile. Clients repeat those.

**A wrong guess.** I first blamed the client, which serves its newest call once the oldest has waited 500 ms, and raised that to 1 s. With the load raised, 2 runs of 4 still failed, against 1 of 4.

**Left.** On starved machines, with the load raised, a few runs lost 2 to 14 calls at once, some seconds in. Their errors were not kept. A client that repeats its calls would not notice.
