# What a query costs its node

## The problem

Queries are thirteen of every fourteen requests. In a profile of plain HTTP queries at the peak's density, searching was under a quarter of what the request's goroutine spent. The rest was system calls, HTTP and JSON, and each request also woke a thread. Answers at hubs were 41 to 44 kB, which at twenty times the peak is more than a machine's network carries.

## The pool's CPU

`airpact bench peak`, 15 nodes on one 32-core EPYC that ran nothing else, 4 s after 2 s of warm-up, with a new seed for each run and no wrong answer in any. Each row adds to the one above. The first run of each row lost processor time to the host's other tenants, and the second hardly any.

| Client | Nodes' cores | Generator's | Query p50, ms | Query p99 |
|---|---|---|---|---|
| Plain HTTP and JSON | (stalled), 16.1 | 5.6 | 7.7 | 18.0 |
| Compact encoding | 15.5, 15.4 | 5.4, 5.2 | 8.6, 7.0 | 30.8, 17.6 |
| Queries share requests (3f7d36c) | 14.7, 13.9 | 4.4, 4.2 | 10.0, 7.2 | 26.2, 15.3 |
| The seat is filled first (7194a77) | 12.5, 10.9 | 3.4, 2.9 | 6.8, 6.1 | 20.5, 12.7 |

The stalled run was the first on a fresh machine, and had a query median of 1.1 s. With compact events too, on another such machine, the Go client took 10.0 and 10.4 cores, and the plain one 15.0. Ordinary clearances had a p99 of 13 to 27 ms in all the quiet runs, whichever the client. That was not explained. etcd was not run beside them.

**The wrong guess** was that the encoding would be most of the gain. It is within the noise for CPU, and earns its place by bytes alone. The largest gain came from the smallest change: a mirror that is asked nothing joins no read rounds, and sleeps.

That preference at first went by the count of calls alone, so a client with little to send gave every call to a seat that had frozen, until the first timed out. It now ends after 100 ms with no answer, and at any failure. The figures above are from before that rule.

## The encoding

| Answer | JSON | Fixed-width binary (an earlier prototype) | Distances as varints |
|---|---|---|---|
| At a hub | 43.2 kB | 56% less | 8.7 kB |
| Elsewhere | 1.2 kB | | 0.2 kB |

The benchmark's coordinates have seven decimals. One that uses every digit takes nine bytes where those take about three, so plans made from routes gain less; that was not measured.

Each reservation stands alone, after its size, although sharing names and last values across a page would be smaller. The checker can then know one that it has seen by a hash, and a client can split an answer without decoding it. The checker looks for private markers only in texts, since three given bytes turn up by chance once in 16 MB of binary.

Events keep their framing, with the reservation in base64. Resuming, heartbeats and proxies then need nothing new. A stream must ask for it, because `Event.Data` is documented as the event's JSON.

## Sharing a request

A multiplexed connection was the other choice. It was not built: it would need its own flow control, timeouts and framing, and would pass by every `http.RoundTripper`, the checker's included. A shared request is an ordinary one. It is shared for one attempt, so each call keeps its own node, retries and context. Writes never share, so protection against late requests is untouched.

The node hands back any area that is not small and valid, and the client asks for it alone. That left no second path for errors, pages or costly searches. At first it also handed areas back when the operator had no turn, which would have turned one request into 32 just when the node was overloaded. A request that has begun now finishes, a turn at a time.

The gain needs many queries a millisecond from one client. The benchmark has one client for each provider, so a pool of many small operators would gain less here, and about as much from the seat.

## One query

Three nodes of four threads, 8,000 queries and 100 writes a second, one seed, on a machine that was very busy. Each figure is from one profile of 7 s, in µs a query.

| | Plain | Go client |
|---|---|---|
| All on the connections' goroutines, writes included | 148 | 84 |
| Reading and writing sockets | 28 | 13 |
| Decoding | 10, and the area | 4, with the area |
| Searching | 34 | 29 |
| Encoding | 18 | 6 |

Testing overlap on a flat map first (`geo.Rough`) took that test from 23 and 24% of the search to 10 and 13%. Over half of what is left is finding candidates, which waits for memory. A page's lists are now reused; a request still allocates its call and its area, at about 5% of its cost.

A parser of our own for a query's JSON could save at most those 10 µs, or 0.2 cores at the peak, and was not built.

## Threads that follow the load: removed

While a thread is idle, each goroutine that becomes ready wakes it. 23d32eb runs a node on as few threads as keep each under a given share busy. Runs of 5 s, as above:

| Client, round trip | Share | Cores | Ordinary p99, ms | Query p99 |
|---|---|---|---|---|
| Go, none | Three threads always | 10.0, 10.4 | 13.4, 19.2 | 11.9, 13.5 |
| | 0.55 | 9.7, 10.1 | 20.5, 21.2 | 12.5, 15.3 |
| | 0.85 | 9.0 | 28.7 | 17.0 |
| Plain, none | Three | 15.0 | 21.9 | 16.3 |
| | 0.55 | 14.2 | 17.9 | 15.0 |
| | 0.85 | 12.0 | 25.1 | 20.2 |
| Go, 30 ms | Three | 11.0 | 58.9 | 44.5 |
| | 0.55 | 10.6 | 59.3 | 46.9 |
| | 0.85 | 9.8, 9.6 | 80.9, 61.4 | 66.1, 48.5 |

The run with 80.9 was the first on its machine. In the earlier set, 0.85 gave 9.9 and 9.2 cores with the Go client, and 13.5 and 12.4 with the plain one.

At 0.85 it saves 11 to 23% and lengthens every tail, past both targets for a spread pool. At 0.55 the saving is within the noise. It would also undo admission's rule that one operator leaves a processor free. It might pay if syncs did not hold the only thread, which was not tried.

## Raw system calls and gathered writes: kept

A bare `internal/web` server over TLS, in a process of its own, with four clients that each pause 1 ms. The figures are its CPU in µs a request, in three alternating runs on a very busy machine.

| Answer | Both | Ordinary system calls | A write for each TLS record |
|---|---|---|---|
| 1.2 kB | 78, 78, 75 | 99, 107, 97 | 78, 76, 84 |
| 44 kB | 116, 114, 112 | 143, 136, 147 | 138, 139, 140 |

## Queries with a cursor

`at_least` is met only by a node whose feed holds that very change, by its place and its history. Every other case takes the usual round, which shows at least as much, so there is no new error and no new wait. A node with no majority still refuses, and the credential is still confirmed with the provider's other nodes. It has tests and no benchmark.

## Where a plain query's 175 µs went

A profile of all 15 nodes with the kernel's stacks (`perf record -e cpu-clock -g`), at `bench peak --bare --client plain --round-trip 30ms`, gave 15.8 cores at 73326578. Queries took about 3.5 of them, without their wake-ups. The other 12 were writes, the logs and the scheduler, so no work on queries alone can bring a plain client to etcd's 9 or 10.

**The roofline.** An average answer has 9 kB and 33 volumes. Its 40 to 80 cache misses take 8 µs, and writing its digits about 4. But the kernel took 24 µs for one request's reads and write, over loopback in a virtual machine. So a query in a request of its own has a floor of about 36 µs here, and only shared requests can go below that.

**Everything runs cold.** A node serves 1,300 queries a second on three threads, among 15 processes. Decoding one took 2.1 µs in a loop, and 16 in a node. So what counts is how much code and how many tables a step touches, and a loop's figure misleads. That is why the parser which was turned down above has now been built.

Two pools of three single nodes ran side by side, with 4,000 plain queries and 100 writes a second each, at a load average of 50. These are µs a query, from one profile of 5 s. Each change has its own part of the profile, so each row is its gain alone.

| Step | Before | After | The change |
|---|---|---|---|
| The cursor's marks | 13.5 | 0.3 | They are remembered, and the book's watcher overwrites them. Two reads of the book took 21 µs in the pool of 15 |
| Reading the body | 17 | 8 | The usual query is skimmed without the JSON library. Both figures include the writes' bodies |
| Encoding | 17.5 | 13 | Coordinates are written from their whole steps, with no float between |
| Deadlines | 4.5 | 1 | A connection's timers are only ever brought forward |
| Searching | 28 | 28 | None |
| All on the connections' goroutines | 189 | 157 | |

The skimmer finds no fault. Whatever it is unsure of goes to the strict decoder, and a test holds the two together after every change of one byte, and every cut or repeat.

| Not built | Why |
|---|---|
| Forgetting all marks when any changes | With hundreds of operators, each change of a subscription would send all of them back to the book |
| Keeping each volume's JSON | It is about 270 bytes where the volume is about 100, so 80 MB more at each node, and five cold lines to read in place of two. It could save at most 9 µs |
| Skipping the read that finds nothing after each answer | Go's poller forgets an edge at the start of each read, so a request could be left unread |
| A server of our own in place of fasthttp | Its parsing and headers are about 15 µs. The adapter alone has [given two wrong answers](http-server.md#wrong-guesses) |

What is left is flat: the kernel 22, searching 28, encoding 13, and some forty steps of 1 to 4 µs, each of them cold.

With these changes, and that day's work on writes and messages, the same peak took 13.7 cores with a plain client, against 16.7 before, and 10.4 with the Go client. Query p99 was 64 and 52 ms. Those are single void runs, on a machine whose host was busy, and the 16.7 is from another. The targets are missed.
