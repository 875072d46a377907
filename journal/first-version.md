# The first whole version

`v0.1.0` is fc12a98. Later versions are measured against it, and must open its data.

The tag was first put one commit earlier. The next commit added a field to the index's hash, and stored logs carry cosigned hashes, so the tag moved before anything used it. Since then a test holds the hash fixed, and a change to verdicts needs a new charter edition.

| `airpact bench peak`, 20 s, three runs | Ordinary p50, ms | Worst class p99, ms | Query p99, ms | Cores | Most MB |
|---|---|---|---|---|---|
| 15 machines, 30 ms round trip, a later generator | 47.6, 47.4, 47.5 | 148, 57, 585 | 64, 48, 595 | 17.6 to 18.0 | 414 to 456 |
| One machine of 32 cores, its own generator | 8.3, 5.8, 5.9 | 68, 300, 237 | 78, 581, 280 | 20.2 to 20.8 | 410 to 416 |

Its own generator stalled in garbage collection, which is most of the second row's tail.

It already had signatures, checkpoints, safe return, handoff and subscriptions, since they shaped the log's format and were cheaper to build in than to add. So there is no version without signatures to compare with; [cost-of-trust.md](cost-of-trust.md) switches them off instead. It also had the defects in [replication-review.md](replication-review.md), and should not be run.
