# Many drones' reports in one request

Nine reports in ten change nothing, and yet each paid for a request, a barrier of the book and a barrier of the index. 15,000 a second filled a core of every node.

`POST /v1/positions` shares those three. In all else a report takes the single report's path, on a goroutine of its own, with its own ticket and a copy of the request's origin. So limits, fairness and the fence needed no new rule, and the checker only splits the exchange.

| Not built | Why |
|---|---|
| A stream of reports | It needs its own acknowledgements, resumption and lease, and proxies buffer it. A request a second gets the same sharing |
| Judge them one after another | Each that needs a write would wait for the one before: 100 writes are 4.5 s at a 30 ms round trip |
| One command for all the writes | A new rule in the index. The leader already gathers commands |
| Refuse the request for one bad report, or for a flight that is named twice | One receiver with no fix would silence a fleet. Two reports of a flight may race anyway |
| Count the request once against the operator's rate | It would multiply every limit by a thousand |

The shared barrier was first taken before any report was judged. A report that needs a write takes no barrier, so that made its three trips five. The first report that needs the barrier now takes it, beside the others' writes.

## Cost

`go test ./internal/serve/api -bench 'Reports$' -cpu 1` times the Go client and a node together on one thread, over loopback, with stand-in logs whose barriers are free. These are two runs on a busy machine, of reports that change nothing, before the barrier was made lazy:

| Reports in a request | µs for each | Allocations for each |
|---|---|---|
| The single route | 63, 66 | 111 |
| 10 | 23, 26 | 28 |
| 100 | 17, 17 | 16 |
| 1,000 | 18, 18 | 15 |

A quarter of what is left is the growth of each new goroutine's stack. Judging first on the request's goroutine, and starting others only for writes, would save that. It needs the provider's report in two halves.

One report that waits for a stalled log holds up the answers of the others, for up to 4 s. Their effects do not wait.
