# A gateway's refusal ended a call, and a Go stream

**Found by** [the last check](../last-check.md), which put a faulty gateway before each node.

**How it showed.** The manual says that a gateway's answer counts as no answer, whatever its status, and that a client then goes to the next node. That held only for 2xx, 429 and 5xx.

- An ingress that has lost its route to a node answers 404. With one such gateway of three, 32% to 48% of calls failed in each of the three clients, although two nodes were well. The client did not avoid that address either.
- A Go stream that met any gateway's 3xx or 4xx as it resumed ended for good: 27 times in six minutes, for two streams. Python and TypeScript waited.

No answer was wrong. A write ended as unknown.

**Cause.** An earlier fix made such an answer no *verdict*, and left the choice of the next node to the status alone.

**Fix.** Any answer of a gateway sends the call to the next node. A gateway's refusal is no reason to wait, so a call ends once every node's gateway has refused it. A Go stream that has been open waits, as the other two do.

| Option that lost | Why not |
|---|---|
| Repeat for the whole 30 s | A wrong path, a body that is too large or a token that the gateway refuses would take 30 s to show |
| Go on only after 404 | A gateway whose own check of tokens is down says 401 or 403 |

**Cost.** A request that every gateway refuses is sent once to each node. A stream whose gateways refuse it for good waits until `ResumeFor` or its context ends it.

**Tests.** `client.TestAGatewaysRefusalSendsACallToTheNextNode`, `client.TestAStreamWaitsOutItsGatewaysRefusals`, and a test like the first in each package.
