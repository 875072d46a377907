# The HTTP server

## The problem

At the peak, `net/http`'s own work was 9% of the nodes' CPU, beside the wake-ups that it causes. For each request it starts a goroutine to watch the connection, and wakes it again to stop it. On a virtual machine a wake-up costs about as much as a small query.

## Options

`airpact bench peak`, 6 s, on 24 cores of a shared EPYC. Other work moved all figures by several per cent, so the generator's own CPU, whose code did not change, serves as a yardstick.

| Server | Nodes' cores | Divided by the generator's |
|---|---|---|
| `net/http` | 9.65, 9.69 | 2.57, 2.56 |
| `net/http`, with its watching read made to return at once (one line, not kept) | 9.57, 9.23 | 2.53, 2.53 |
| **fasthttp under `http.Handler`** (7d539f8; its parent has `net/http`) | 9.62, 8.92; later 8.25, 8.48 | 2.41, 2.37; 2.34, 2.34 |
| That, with the heap in huge pages (not kept) | 8.74, 8.62 | 2.31, 2.28 |

A server of our own round `http.ReadRequest` was not built: it would be the same work as the adapter, plus the framing and timeouts that the library already has.

## Choice

fasthttp, for about 8%. Handlers still see `net/http`'s types, so the standard's relay can serve the same ones over HTTP/2. Its own adapter reads the whole body before the handler runs, which would undo the lanes' bound on memory.

What it costs:

- Headers must fit in the connection's read buffer, of 16 KiB. That refused a stream that names 330 subscriptions, so a longer head, up to 256 KiB, goes to `net/http`'s parser and ends its connection.
- A request's context no longer ends when its client leaves. Writes already asked the socket; streams and relayed writes now watch theirs.
- An answer that is flushed, or is over 1 MiB, ends its connection.
- The library takes a body that is cut short for a whole one, stops serving when the process is out of files, and keeps a body's buffer with each connection. `internal/web` covers each.

## Wrong guesses

The estimate was 12 to 15%. And the first adapter made a request, a URL and two header maps each time, at 4.5 µs: fresh memory is never in the cache. Under a storm of refusals that was a third of all allocation. A connection now keeps what did not change.

Huge pages were expected to matter under nested paging, and gave 2%, which is within the noise.

Two wrong answers came from the adapter, and outside checks found both before a release. A stream could overtake the answer to the pipelined request before it (b9f32e8). And the first way of reading a long head took the rest of an unread body for its start, so a body could be run as a request with the next one's credential. It now parses only the last 16 KiB read, which is exactly what the library's full buffer holds. These are the price of the 8%.

## One parser

The second parser is gone (f7ae5ca), and a head may have 16 KiB again. With it, 3,000 unfinished heads from a client with no credential took 1.5 GB. Without it, the largest node held 233 to 244 MB in that case, against 209 with no neighbour. The price is that a stream can name only about 330 subscriptions. One that names none still gets them all.
