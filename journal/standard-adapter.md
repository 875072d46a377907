# The F3548 adapter: who signs, and how coarse

## A write is relayed to its manager's provider

The suites, like real clients, create a reference at one DSS and change it at another. But a command belongs to the provider whose node signs it, and no provider may alter a rival's commit.

| Option | Verdict |
|---|---|
| The answering node signs, and names the manager | Any member could name any manager |
| Put the access token in the log, for every replica to verify | Every member would get a bearer token that is good for an hour |
| **Relay the request to a node of the token's provider** | One more hop, and no writes while that whole provider is down |

Relaying alone is not enough. A rival is handed tokens whenever a client reads from it, and could relay one. So the provider checks the audience against its own hosts, unless its issuer lists the rival's.

The first prober run failed 81 tests, nearly all on 504s. HTTP/2 without TLS did not work over the mesh's connections until their own TLS was hidden from `net/http` (cf1eb05).

## Rectangles, not cells

The reference DSS matches by S2 cells of about 1 km², and the suites need only a little of that: one altitude and time range for a whole plan, and a match between flights 12 m apart. Rectangles with a 50 m margin give it with `geo`'s portable arithmetic. A plan has at most 32, and one if that is no larger, which bounds what a dishonest command can make every replica search.

Native entries are matched by their exact volumes. An index of their envelopes would charge every native write for a feature that it may never use.

The key is checked in the ordered step, like a native one: search ahead, then look again only at what changed. `TestResultsDependOnlyOnTheLog` holds the two to the same answer.

## What the suites taught

After the relay worked, the prober passed 173 of 173 and the qualifier 19 of 20. The wrong guess was that a base URL has no query: `OIRSimple` appends one.

The suites ran on conda-forge's Python 3.13. Their libraries needed `X | None` support, modules regenerated from the interface files, one scope constant, and an empty stand-in for `testcontainers`, which only a unit test of the qualifier imports.

Run again after the move to fasthttp and the [guards against late requests](late-requests.md), the prober's results were the same, but the qualifier lost `OIRExplicitSubHandling` at 3 of the 4 instances that relay. It makes a subscription 2 s shorter than an intent, counting from a later moment, so it assumes that the intent is created within 2 s. The suite reuses its ids, so that create is held for 1 s. When the relay's basis was behind the refusal just before, it was held, fenced, and held again. Now a command that the fence is sure to stop is not held (3868780), and six runs of six gave the old figures.

The holds remain: 167 of the qualifier's 2,114 requests wait 1 s, so it takes over three minutes. Forgetting a deletion after some seconds was not tried, since a packet can be retransmitted for minutes.

## Where the plain standard would break a promise

- A Down manager's OVNs are waived only beside its intents. With plain overlap the key is all that guards them, so a full waiver would free its airspace.
- A provider controls its own issuer, so a scope proves nothing to its rivals. Constraints therefore need an authority in the charter, and hazards stay near what was cleared.

## Load

`airpact bench f3548`, on a shared 32-core VM. Every run held 1,500 writes and 20,000 queries a second, with no failed request and no wrong answer. The tails are mostly the machine's: the generator itself was up to 30 ms late at p99.

| Nodes | Length | Load average | Ordinary commit p50, p99, ms | Query p50, p99, ms | Nodes' cores |
|---|---|---|---|---|---|
| 5 | 15 s | 131 | 13.1, 110 | 11.3, 89 | 8.2 |
| 5 | 15 s | not noted | 9.9, 80 | 8.6, 57 | 8.9 |
| 15 | 30 s | 65 | 9.4, 241 | 9.9, 141 | 15.5 |

Stale keys cost 2 to 3 retries in 100 commits at hubs, and under 0.4 elsewhere. Searching took 23% of a node's time, and checking tokens did not reach the profile's first 70 lines, since verified ones are remembered.

## A requested OVN that came back

A reference remembered its last suffix only while it lived. Deleted and created again with the same suffix, it had the same OVN for other volumes, and a rival's stale key passed. Review found it; `TestARequestedOVNCannotComeBackAfterADeletion` failed first.

| Option | Verdict |
|---|---|
| Mix the log position into the token | A key holds only the OVN's text, which the client chose |
| One pool-wide mark: no suffix older than the last one removed | One client with a fast clock would lock out all others |
| **A tombstone for each id, until its suffix is ten minutes old** | Exact, and bounded by the write rate. The log must then judge a suffix's age too, which only the answering node did |

It is a new verdict, so it needs edition 2. Until a pool adopts that, a node screens its own proposals against the removals that it has seen. That cannot cover removals inside the snapshot that the node started from, and refusing every suffix for ten minutes after each start would have broken working clients.

## Whose clock ends a token

The node's own did. Fault runs that move one provider's clocks by a day got 401 for good tokens (seeds 127555 and 664326), and a slow node took yesterday's. Pool time alone would take expired tokens too, since it stands still while the pool is stopped. So the later of the two decides. A node that is ahead cannot tell whether it or the pool is wrong, and answers 503, which a client repeats elsewhere.

## Which of InterUSS's tests fail by default

This is at 6aa3bb9, without `plain_overlap`.

| Fails | Cause |
|---|---|
| Prober `test_create_op2`, in `test_operations_simple.py` | Its circle of 200 m is 111 m from another manager's |
| `test_read_ops_from_uss1`, `test_read_ops_from_uss2`, `test_delete_op2` | The second intent does not exist |
| `test_mutate_op1_bad_key` | With no second intent the key lacks nothing, so the update succeeds |
| `test_mutate_op1`, `test_delete_op1` | That update changed the OVN |
| `test_delete_dependent_sub` | No intent depends on the subscription, so it is deleted |
| `test_mutate_sub2`, `test_delete_sub2` | That subscription has gone |
| Qualifier `OIRImplicitSubHandling`, `OIRKeyValidation` | One manager files an intent over its own |
| `SubscriptionInteractions`, `SubscriptionInteractionsDeletion` | One manager files the same volume at each instance |
