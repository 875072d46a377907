# A try that arrives after its client has moved on

## The problem

The index refuses a command whose basis is older than a verdict on the same id. But the node chose the basis when it read the request, and took a newer one for as long as the connection looked open. So the fence covered delays behind the node, and none before it.

`api/late_test.go` keeps a request in a proxy and delivers it later. All seven orders went wrong, in each of three ways of being late:

| The lost try | What the client was told since | What the try then did |
|---|---|---|
| A filing | `DELETE`: 404 | Held sky that nobody knew of |
| A filing | Its retry: 409, and the obstacle has gone | The same |
| A change | The same | Replaced the plan that the operator believes to be in force |
| An activation | The same | Changed the state and the token |
| A cancellation | Its retry: 404; a filing: 201 | Freed the sky of a cleared flight |
| A raw commit | Its retry: 201; `DELETE`: 200 | Made it again |
| A raw removal | Its retry: 200; a new commit: 201 | Removed the new one |

After a flight's `DELETE` has answered 200, or a change's retry has been accepted, the tombstone or the token already stops a late try.

## What cannot be done

Take a plain `PUT` that a proxy holds, and delivers on a connection that it keeps open. Its bytes and their timing are those of a client that files anew after the 404 or 409, and the interface says that such a request is judged afresh. No node can give the two different answers. Either the request says how old it is, or something else gives it away.

## Options

Only the last three were built. The others were dropped on the argument given.

| Option | Why not |
|---|---|
| A `DELETE` of an unknown id leaves a tombstone | A later filing would get 410 where the interface promises 201. It covers two orders of seven |
| Answer 503 once to whatever looks late | It fails honest clients with a status that means something else, and a second late copy lands |
| Test that the client lives, by a redirect or a 1xx answer | Common clients follow no redirect of a `PUT`, and a proxy answers for a client that has gone |
| The client sends a deadline by its own clock | Safety would rest on a clock |
| The client numbers its tries, and the index remembers the numbers | A new replicated rule, and no help between two runs of the command line |
| **The client states the basis** | |
| **A request that states none is dated by the kernel** | |
| **One that would undo a verdict waits for its close** | |

## The choice

**A stated basis** is exact, and needs no clock and no new rule in the index. The client heard it before it sent the try, so every later verdict is above it. The node may move on only to the position of the request's own verdicts. Otherwise it answers 425 with a newer basis, and only a client that still waits can use that. The price is one more trip to the client's own node, and none through the pool, for the first write after five idle seconds. A retry whose first try did land also pays one more round.

**The kernel knows when a request's last bytes came**, even if the process was stopped. A plain request may take no basis from more than a second after that. The second lets racing requests, and a node that lags, go on without an error.

**A late request's close is usually just behind it**, since both waited in one queue. The node used to win that race. Each node now remembers which requests would undo a recent verdict, and holds just those: for 1 s after a withdrawal, and for 250 ms after a refusal of the very same request. A plain client that means it sees only the wait.

What remains is a plain request that is held before the node's machine, and whose close comes later than that or never.

## The F3548 API

A standard change or deletion names a version that never comes back, so it can land late only after its retry was refused. A create names none. `f3548/late_linux_test.go` has five orders: a create, a change and a subscription's deletion after the retry was refused, and a create of a reference or a subscription after the retry was accepted and deleted.

The standard has no header for a basis, so its writes get the other two guards. The refusal that is remembered includes the key, so the usual second try with more OVNs does not wait. A relayed write would be dated anew by the second node, so the first states a basis for it and answers any 425 itself. The second node holds it all the same, unless its basis is below the verdict: holding it then would use up the second in which a relay that lags can take a newer one. It takes a barrier before such a hold, since it may lag too.

## Writes that only the book holds

The book had no fence. Five more orders went wrong, whether the try was held in a proxy or in the book's log: a late `PUT` brought back a deleted subscription (two orders) or moved one back, a late `DELETE` dropped a new one, and a late issue left a live credential after its retry's had been revoked. A revoked id itself never came back, since each try draws a new one.

| Option | Why not |
|---|---|
| Get a verdict from the index on a hashed id | Rivals would see each subscription's writes, and a try held in the book's log would still need a version there |
| A basis from the book's own log | A client would keep two, and nothing would say which an answer bore |
| A tombstone for each id, swept later | A try that is conditional on "no tombstone" lands after the sweep, unless a floor is added. It also needs a sweeper |
| A new book command that compares numbers | v0.2.0 could not apply it |
| **A stamp for each id, on a fixed number of shelves** | |

A write takes the index's barrier and stamps its id with the position after that, which is above any basis given out so far. A request from below the stamp gets 425, or 503 if it is plain and too old. The transaction requires the shelf to be as it was read, so a try that waits in the log fails there. A shelf keeps eight stamps and the highest that it dropped, so all take under 3 MB, and a dropped stamp costs at most a needless 425.

The price is one round trip of the pool for each write. A second write to the same id may also wait for the index to move, since until then a new request and a late one bear the same basis. An idle pool's clock readings move it every 250 ms.

A revocation must take effect without the pool, so it writes only a nonce, in a record of its operator's, which the next issue stamps. An issue is conditional on that record and otherwise leaves it alone, so issues do not hold each other up. One record for the whole provider was tried first, and starved them: while one client revoked back to back for 8 s, no credential was issued. With a record for each operator, 871 were, against 866 with no revocations.

Of the book's other writes, one could land late: the note that lets a repeated `DELETE` of a raw reservation answer as the first did. A late one replaced a later version's, and it is now conditional too. Drafts have keys of their own, archiving and expiry were already conditional, a roster has a version, and a restore overwrites nothing.

## Do the tests notice?

Fault runs now deliver some abandoned requests late, and send a quarter of the street's with no basis. With the guards off, a run of 5 s (seed 302) broke the rule *fenced* 51 times. They overtake writes to subscriptions too: with stamps ignored, 31 of 75 landed in a run of 15 s (seed 9103).

## One path, and fewer holds

Native and standard writes now share package `attempts` and one memory of verdicts (7f7bd13, 44bdfb1).

A few writes in a healthy pool had waited about 300 ms, and the hold was suspected. It was probably not the cause: with the old code made to log each write that it would hold for a plain client, 20 s of the peak logged none.

What a healthy client did meet was a wait of 250 ms at each repeat of a refused plan. A repeat that is refused again undoes nothing, so it now goes to the log first as a trial, which can be refused but not accepted. Only one that would succeed is held.

| Not built | Why |
|---|---|
| Judge the repeat locally, and skip the hold if it looks refused | The obstacle may go before the command is ordered |
| Take a connection's last answer as the next request's basis | A proxy sends a late try down a pooled connection that has just carried the verdict |
| Serve a half-closed connection's write | It cannot be told from a closed one. It gets 400 and the true reason |

## Changing a subscription

A plain client that moved one subscription twice in 10 s waited 250 ms, which was nearly all of the 290 ms that a change took between distant providers. In 12b6fd5 each put also stamped its own request, and one was held only if the same request had been answered and then replaced, as for flights. That gave up one case: a try that was abandoned and never repeated, whose close came 20 ms behind it, moved the subscription back over an acknowledged change. Flights have `If-Match` against that, and subscriptions have nothing else, so it was taken out again. A plain client that moves one subscription twice in 10 s still waits 250 ms, and one that states a basis does not. The Go client paid for two rounds of the pool when its basis was too old, and now learns that before the first.

`airpact bench peak --scale 0.1 --round-trip 30ms` timed 120 changes by the Go client at a median of 45 ms and a p99 of 67, on a busy machine where queries had 41 and 66. So a change now costs what a query does, and a few milliseconds of the book.

**No design can drop that hold and keep all that it protects.** A late try whose close comes 20 ms behind it, and an honest client that closes 20 ms after it sent a request which was answered in 3, show the node the same packets. The first needs the old area in force afterwards, and the second the new one. So the answer must wait for as long as a close is allowed to trail.

| Not built | Why |
|---|---|
| Answer at once, and go back if the connection closes within 250 ms | It undoes an acknowledged change for every client that exits |
| Keep both areas while in doubt | The doubt never ends, and streams would show what nobody asked for |
| Wait for TCP to acknowledge a probe | A proxy's kernel acknowledges for a client that has gone |
| Skip the hold on a connection that has carried an answer since the last change, unless a header names a proxy | It would serve keep-alive clients, but not protect them behind a pooling proxy that hides itself |
| Give the basis in a cookie | It loses nothing, but helps only clients that keep cookies, which could as well send the header |

## Every write

Each route had to ask for its origin, and a request with none counted as the node's own work. Reports, ends by secret and imports had not asked. Now the router dates every route that is not a read, and package `attempts` refuses a command that has neither a request nor a duty behind it. `api.TestEveryWriteHasALateOrder` fails for a write that no late order tries. Writing those orders found two more that could land late: a rotation and a restore.

An import may take two minutes to arrive, and the fence remembers ten seconds.

| Option | Why not |
|---|---|
| Date it by its last byte | A client that states a basis would get 425 after every slow upload |
| Take its turn before the file is read | A file that turns out to be invalid would stop an import in progress |
| Renew the basis with empty commands | It needs the log for what a node can read for itself |
| **Move the basis on at the node, for as long as its copy of the fence shows no verdict on the set** | |

A basis that is too old is refused only after the body. A client that sends everything before it reads would otherwise hear a basis that had grown old meanwhile, on every try.

A hold used to count from the request's head. It now counts from when the request is first judged, since a late try's close is behind its last byte. Counting from the hold itself was tried, and added the 50 ms after a trial to every held repeat.

**What remains cannot be closed.** Take two runs. In one, a client sends a plain request, gives up, has a later verdict, and a proxy then delivers the request and keeps the connection open. In the other, the client has the same verdict first and then sends the same request through that proxy, meaning it. Every node sees the same bytes at the same moments in both. The first run must change nothing, and the second must land, so any rule gets one of them wrong. The standard's writes are all plain, and its creates name no version. A `Date` header or a token's time of issue would be the client's clock, and clients use one token for many calls. Refusing an id that was lately deleted would fail the second run for clients that use an id again.

Two kinds of plain write could be held for their close, and are not: an alarm or a report that may widen a hazard, since the wait would delay protection, and the cancellation of a flight that is on its plan, which would slow nearly every cancellation.

## The holds that remain

A write with neither a key nor a basis is held if it looks like a late try, to see whether its connection closes.

| A write with neither that | Waits |
|---|---|
| Files an id whose `DELETE` lately found nothing, or removed a raw reservation or a subscription | 1 s |
| Imports or lifts a set of geozones | 1 s |
| Repeats such a `DELETE`, or a request that was lately refused. A plan or an activation that is refused again does not wait | 250 ms |
| Declares a flight `activated` again, soon after an earlier recovery | 250 ms |
| Closes an off-nominal flight with no `If-Match` | 250 ms |
| Puts terms, changes an admission, restores a backup, or rotates a credential after an earlier rotation | 250 ms |
| Replaces a subscription that was put in the last 10 s | 250 ms |
| Issues an operator's first credential after a revocation of another, or comes within 10 s of that | 250 ms |
