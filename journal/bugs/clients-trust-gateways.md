# The clients took a gateway's answer for a node's

**How it showed.** On real processes, in four ways:

- A maintenance page with the status 200 made `credentials revoke` print "Revoked".
- A gateway's 503 or 404, with a body shaped like a node's, made a change that had landed look like a plain failure.
- nginx sends a PUT or a DELETE to the next node when a connection breaks. The second node's true 503 hid a change that the first had applied.
- The same repeat bore no `Airpact-Repeats`, so a lift applied twice.

**Three rules,** in the Go, Python and TypeScript clients and the console:

1. An answer without `Airpact-Answer` is no answer. The Go client shows a gateway's success or refusal as 502, since its callers branch on the status.
2. A node's 429 or 503 speaks only for that node. A write that ends on one has an unknown outcome. It is retried as quickly as before.
3. Every try that can land bears the call's first basis in `Airpact-Repeats`. The load generator's sender does this too.

**Options that lost.** These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Demand `proxy_next_upstream off` | The clients would stay wrong behind a balancer that nobody has configured |
| Believe a 503 from the node that was addressed | A node does not know the names by which it is reached, and most proxies keep `Host` |
| Let a 503 stand if the try's basis was 0 | Some calls ignore the basis, and a client would need their list |
| Let the node take a missing `Airpact-Repeats` for the basis | It does nothing at nodes that have yet to be upgraded |
| Demand the header in the Go client too | An administrator runs the new command line against old nodes throughout an upgrade |

**Old nodes.** The Go client also knows a node by an `X-Request-Id` of exactly 16 lower-case hexadecimal digits, as earlier releases give. nginx's ids have 32 digits. At first a gateway that gave its own pages ids of that form passed for a node. The client now asks such an address for `/v1/status`, and believes it only if a node's status comes back with no header either. So a node of this release is never taken for an old one, and a gateway can deceive only in front of a node that has yet to be upgraded. Python and TypeScript demand the header, so they need upgraded nodes.

**Prices.** A write during an outage now ends as unknown where it used to end as a plain 503. A node that has just loaded a snapshot may answer 504 to a first try whose basis is from before that snapshot.

## A repeat that is turned away

A balancer repeats a try that landed, and the credential is revoked in between. The second node's 401 passed for a refusal of the whole call. A refusal can differ from the first node's answer only if its grounds have changed meanwhile, so each kind of ground has a rule.

| The second node refuses for | Rule |
|---|---|
| The credential, before it looks at the call | Its answer has no basis. If the try stated one, the caller had access within 5 s, and the client says that the outcome is unknown. A credential that was always wrong never has a basis, so it gets a plain 401. The first version also called an operator's try at the provider's own calls unknown, so a 403 that no change of rights can explain now has a basis |
| A limit, a suspension or a ground stop | The node already fenced the id, and gave the first try's answer |
| A right that the caller has lost, such as a priority | The node fences a flight, or takes a barrier, and answers 504 if it remembers that the call was granted |
| The request's bytes, with 400 or 413 | The first node refused them too, unless it runs another release |
| A time that has just passed, with 400 | None. What the first node wrote is over as well |

| Option | Why not |
|---|---|
| Call every 400, 401 and 403 of a write unknown | Python and TypeScript would raise `OutcomeUnknown` for each mistyped field |
| Have the node look the call up after a 401 | Anybody could then buy a round of the pool, and a name is known only with its operator |
| Fence a restriction's id after a 403 | Any operator could then keep an authority's write from landing |

**Price.** A program whose credential is revoked or expires while it is writing now gets an unknown outcome for up to 5 s, with the 401 as its cause. A filing above the caller's priority costs a command.

**A doubt that did not hold.** A webhook's repeat was thought to get 403 if its host had been forbidden between two tries. The book's stamp is looked at before the host, so a named repeat gets its success. `api.TestARepeatDoesNotUndoWhatAColleagueDidAfterItsFirstTry` now has that case.

**Tests.** `api.TestABalancersRepeatThatIsTurnedAwayHidesNoWrite`, `client.TestAnAnswerWithNoMarkCountsOnlyWhereTheNodeSetsNone`, and in each client a test of a write that is turned away just after its caller had access.
