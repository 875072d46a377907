# Cursors that name their history

## The problem

A cursor was a bare count of changes. Three ways to miss events with no `resync` were seen on a running pool:

- A stream that broke before its first event had sent no `id`, so an ordinary client resumed from "now".
- After every node was put back from a cold copy, the count was reached again by other changes. A reader lacked 5 of 8 flights and kept 5 that were gone. An answer with `majority` assurance that is undone would do the same.
- After a restore from an old backup, or when its last subscription expired, a reader got heartbeats for ever.

## One rule

A cursor carries whatever a node needs to prove that it can carry on, and anything that it cannot prove is a `resync`.

**History.** The index keeps 64 bits of a SHA-256 chain over each change's id, token and state. Tokens hold random nonces, so two histories part at their first differing write. The cursor carries the chain as of its change.

| Option | Why not |
|---|---|
| A random id for each founding | A cold copy has the same id |
| The log's chain hash | One log entry holds many changes, and a query can see the middle of one. The index would have to know of the log |
| A hash of that one change | Two histories can end with the same expiry of the same old flight, and a node that has just loaded a snapshot has no last change |

A replaced index used to be patched over inside each open reader. Now it ends every stream, and the check at resumption is the only one.

**Subscriptions.** The cursor also carries the exclusive or of the hashes of the ids that the stream followed. Each node remembers the last thousand or more sets that an operator has had, so the operator's own edits cost no `resync`. A set that the node has never seen does.

| Option | Why not |
|---|---|
| A count of subscriptions | One lost and one made look like none lost |
| A `resync` whenever the set differs | An operator with a subscription for each flight would query everything again at each reconnection |
| A `resync` when one of several expires | The same cost, for something that the operator already knows. It gets an `unsubscribed` event, which older clients ignore |
| 404 for any stream with no subscription | The manual lets a stream open first and subscribe later |

**Left.** A stream sends a new id as soon as its subscriptions change, but one that is made while the reader is away, and lost before it returns, is in no cursor. A node that has restarted remembers only the present set, so an edit made while the reader was away then costs a needless `resync`.
