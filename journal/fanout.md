# Feeding subscribers

The hints and the shared matcher described here were later replaced: see [readers-match-for-themselves.md](readers-match-for-themselves.md).

## The problem

Ten thousand readers of one area, some slow and some dead, must each get every change once and in order, at any node, without delaying a writer.

## Order across two logs

Subscriptions are in the book and changes are in the index, and nothing orders one log against the other. A node can apply a change before it hears of a subscription that another node has already acknowledged. Stamping each subscription with an index cursor, and going back for what it missed, would put a shared stream's events out of order, so it was not built. The dispatcher takes a book barrier between seeing a batch and matching it. Batches are 20 ms apart, which bounds the barriers at 50 a second and makes the median delivery about 12 ms. Only a node with a reader takes them. They did not show in its profile, and longer batches would make longer bursts for writers to wait behind, so the pause was left.

A flight that moves between two areas of one stream is a removal and a put. With one id for both, a connection that broke between them would lose or repeat one, so each change has two places in the stream.

**A wrong guess:** expiry was counted from pool time alone, so that no one clock could end a subscription. A fault run showed a subscription that expired in 1970: pool time is zero in a new pool, and stale after a stop. It now counts from the later of pool time and the node's clock.

## Slow readers

A reader's queue holds hints (a place and a subscription), not events. When it overflows it is dropped, and the reader matches its own subscriptions against the shared ring on its own goroutine. Resuming uses the same code. A dead reader therefore keeps no old change alive.

## Waking a crowd

Being off the write path was not enough. Readers that are woken together fill the Go scheduler's queues, and a writer at that node waits behind them.

One node with `GOMAXPROCS=4`, 300 writes a second elsewhere and 10 a second in the watched area, for 10 s, on 32 cores shared with other work. Delivery is timed from when the write was sent. Each figure is one run, in ms.

| Readers | Waking | Load average | Writers' p90 | Writers' p99 | Delivery p99 |
|---|---|---|---|---|---|
| 1 | | 36 to 61 | 2.3, 2.0, 2.3 | 8.9, 3.9, 6.6 | 44, 22, 37 |
| 5,000 | all at once | 33 to 55 | 8.9, 9.5, 7.8 | 17.9, 18.3, 16.9 | 41, 64, 43 |
| 5,000 | in groups, 1 ms apart | 29 to 48 | 2.1, 2.4, 1.7 | 5.9, 6.2, 4.3 | 183, 184, 175 |
| 5,000 | the same, with the waking counted toward the 20 ms | 51 and rising | 8.4 | 53 | 134 |
| 10,000 | all at once | 83 to 118 | 42, 39, 31 | 63, 59, 65 | 99, 99, 115 |
| 10,000 | in groups, counted toward the 20 ms | 87 to 117 | 13, 15, 6.9, 6.0 | 73, 91, 37, 78 | 178, 220, 139, 218 |

Groups were chosen (1b4d7f1; its parent wakes all at once). They spend delivery time, of which there is 250 ms, to spare writers. The last three rows were taken on a saturated machine: they show the gain at p90 and none at p99.

Those groups finished a round in 60 ms, however often changes came, and the dispatcher stood still meanwhile. A run of changes therefore cost the pool 155,000 writes a second. Now the waker has its own goroutine and a round takes 160 ms (7e70c4a). A reader takes all that has come by its turn, so 10,000 cost at most 62,500 writes a second, evenly. A batch with few readers skips the queue. Writing to the sockets from one goroutine was not built: the system call is about three quarters of a stream's time, and would remain.

## The stalls of 10,000 connections

Writers' p99 was 415 to 806 ms, and **the first guess was that the machine was simply full**. But p99 second by second was 10 to 20 ms, with one or two seconds of hundreds. A profile cut into tenths of a second showed page faults in the generator, 2 to 4 cores of them, under its readers. All 10,000 see the same events, so they did the same thing at once:

- Their lists of deliveries, and the checker's, doubled at the same event.
- A longer event than any before, such as a corridor's, made each grow three buffers. Two were the public client's, which kept them for good.

The generator collects no garbage while it times, so all of that was fresh memory. Lists now grow in blocks of random size, and buffers are borrowed (0807fa0, 4292257). The checker parses each event's text once, and still judges every delivery.

Ordinary p99 in ms, with delivery p99 in brackets. Each is a 10 s run with a new seed on an otherwise idle 32-vCPU EPYC VM, the two builds in turn. "After" has other changes too, among them the HTTP server.

| Scenario | e0d7a23 | After |
|---|---|---|
| `peak` | 8.9, 11.0, 8.5 | 9.7, 8.4, 8.1 |
| `fanout` | 11.3, 9.8, 11.1 (27, 28, 27) | 11.4, 8.8, 8.5 (71, 27, 27) |
| `fanout-connections`, a generator thread for each 1,000 readers | 319, 782, 14.5 (474, 328, 157) | 13.8, 16.1, 10.4 (228, 178, 260) |
| The same with no such threads, which was kept | | 14.6, 10.8, 10.3 (170, 374, 169) |
| That, and the readers' sockets polled every 2 ms (92f875f) | | 17.3, 10.4, 10.0 (275, 170, 171) |

The stalls are gone, but writers still wait 28 to 51% longer than at the peak, not 10%. The crowd takes 1 to 2 more cores in the nodes, mostly in socket writes, and 1.1 to 1.4 in the generator.

Three of the nine delivery figures are over 250 ms, and were not profiled. In 10 s a single change is 1% of the deliveries. The likely cause is a long plan through the area, which is sent whole 10,000 times: in six other runs, the one that sent most bytes had the longest delivery, 224 ms against about 190.

**A false failure.** Seed 5 gave 53 to 265 failures, on e0d7a23 too, all of them events that slow or dead readers never got. The node had written them: `ss` showed the bytes behind TCP's window probe, which waits seconds after a socket has been full, and the run ended after one quiet second. It now waits for a reader that trails the others (ad6fc46).

## Matching

A node matches only the subscriptions that have a reader there. In `fanout` that cut matching from 0.37 to 0.23 of a core over all nodes. The peak gains nothing, since its five readers follow everything.

One change against one provider's standing subscriptions, on the peak's traffic, in µs on a shared machine:

| Search | Scale 1 | Scale 10 |
|---|---|---|
| The spatial index, volume by volume | 8.1, 8.1, 7.9, 7.2 | 21, 22, 19, 17 |
| A tree of boxes, once for 12 volumes (7e70c4a, removed in 1e3f19d) | 6.5 | 30 |
| That, with each volume's band | 8.3, 7.7 | 20, 24 |
| The spatial index, a route at a time (kept, as the shortest) | 7.0, 7.1 | 17, 17 |

**The wrong guess** was that the searches were the cost. A change concerns 21 to 34 subscriptions, and with the tree of boxes half the time went to exact tests. Remembering each live plan's matches would spare searching for it again when it goes, but would take about 50 MB at scale 10, and was not built.

## History

Plans became two fifths smaller (c1a60e2), so the history's budget went from 48 to 32 MiB at about the same depth. Packing retired plans into their binary form was dropped on paper: it would now save a quarter, cost every node a copy for each change, and make each resuming reader decode them.
