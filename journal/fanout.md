# Feeding subscribers

## The problem

Ten thousand readers of one area, some slow and some dead, must each get every change once and in order, at any node, without delaying a writer.

## Order across two logs

Subscriptions are in the book and changes are in the index, and nothing orders one log against the other. A node can apply a change before it hears of a subscription that another node has already acknowledged. Stamping each subscription with an index cursor, and going back for what it missed, would put a shared stream's events out of order, so it was not built. The dispatcher takes a book barrier between seeing a batch and matching it. Batches are 20 ms apart, which bounds the barriers at 50 a second and makes the median delivery about 12 ms.

A flight that moves between two areas of one stream is a removal and a put. With one id for both, a connection that broke between them would lose or repeat one, so each change has two places in the stream.

**A wrong guess:** expiry was counted from pool time alone, so that no one clock could end a subscription. A fault run showed a subscription that expired in 1970: pool time is zero in a new pool, and stale after a stop. It now counts from the later of pool time and the node's clock.

## Slow readers

A reader's queue holds hints (a place and a subscription), not events. When it overflows it is dropped, and the reader matches its own subscriptions against the shared ring on its own goroutine. Resuming uses the same code. A dead reader therefore keeps no old change alive. Matching one change against 10,000 subscriptions on one area and handing it to 100 readers takes 2.6 ms (`BenchmarkDispatch`).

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

Groups were chosen (1b4d7f1; its parent wakes all at once). They spend delivery time, of which there is 250 ms, to spare writers. The last three rows were taken on a saturated machine: they show the gain at p90 and none at p99, and need repeating on a quiet one.
