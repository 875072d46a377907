# Many small subscriptions make each change at a hub costly

**Found by.** The work on [tolls](../tolls.md).

**How it shows.** One provider has 20,000 subscriptions with different boxes and starts, all over one point. A change there takes 0.5 to 0.6 ms to count on a busy machine. Counting runs beside the log, which waits once it is an epoch behind, so that takes about 1,700 changes a second at the hub. A hub of 600 flights an hour makes under one.

**Cause.** Only subscriptions with nearly the same box, which a change concerns alike, share a counter. Only boxes over 10 km across are limited.

**Tried.** Larger crowds, measured with `BenchmarkAChangeAtACrowdedHub`:

| Grid | Counters touched | ms a change |
|---|---|---|
| 150 m, as it is | 19,860 | 0.48, 0.60 |
| 2.4 km | 10,291 | 0.30, 0.36 |
| 10 km | 10,285 | 0.17, 0.24 |

Neither was kept. Members with different times must still be counted one by one, and a larger crowd is scanned for changes that concern none of it.

Two more were weighed and not built. A limit of 2,000 over one place would refuse the 10,000 subscriptions that a busy area must carry. A toll on the change would let a subscriber throttle its rivals' writes.

**Fix.** Such changes are counted 512 at a time: see [the counters](../standard-counters.md#thousands-of-different-subscriptions-over-one-place).

**Test.** `TestAChangeAtACrowdedHubTouchesFewCounters`, `TestArrearsAreCountedAsIfOneByOne`.
