# A generator that is not the limit

Every figure is from one virtual machine of 32 cores at a load average of 55 to 120. No run on it was on time, so all were void. The last section has later runs on a quiet one. Processor times there are inflated by cache misses and wake-ups. Compare them only within a table.

## The problem

At scale 20's density the generator took 2.4 cores for 35,000 requests and events a second, and by estimate the whole of scale 20 needed 30. Its room for unread answers lasted 20 s, and then it parsed on the goroutines that it was timing. Every part drew every write, and every run preloaded its pool. Worst of all, a late generator's waits were printed like any others.

## Void

A run is void if the p99 of lateness is over 2 ms at any one part. It is not the p99 of the merged samples, since a small part that is always late would hide in those. Void changes no exit status. Tests and fault runs use this load on crowded machines, where nearly every run is late, and they judge answers and not speed.

The echo server is a process of its own, so that its work is not counted. Its answers have a pool's form and size, since the cost of keeping an answer is part of what is to be proved. It holds them back for `--round-trip`, or there would be a handful of connections where a pool needs thousands.

## What each change gained

Three builds ran side by side against the echo, at scale 0.5 for 20 s, with answers held for 30 ms. These are µs from their CPU profiles. A request's figure is its own goroutine's, and an equal share of `net/http`'s loops.

| | Write | Query | Report | Event | Pacer and scheduler, for each request | Bytes for each request |
|---|---|---|---|---|---|---|
| Before | 134 | 80 | 113 | 26 | 12 | 9,600 |
| Answers and events kept as bytes | 115 | 82 | 97 | 12 | 13 | 9,100 |
| And the sender, with requests encoded ahead | 67 | 53 | 61 | 16 | 14 | 2,300 |

The last two rows have the same code for events, so 4 µs is noise. The kernel charged the whole process 123, 121 and 92 µs a request. In four shorter runs side by side, the medians were 111, 107 and 88.

With one kind of request at a time, the medians of three runs were these. They are the whole process's µs and bytes for each request.

| | 4,000 writes a second | 12,000 queries | 5,000 reports |
|---|---|---|---|
| Before | 200; 16,900 | 94; 8,900 | 196; 6,500 |
| Kept as bytes | 177; 13,400 | 91; 8,700 | 210; 6,300 |
| The sender, and one in twenty through the Go client | 128; 1,900 | 70; 2,100 | 142; 680 |
| The sender alone | 131; 1,240 | 72; 1,870 | 124; 370 |

What is left of the bytes is the copy of each exchange that is kept. A benchmark of the sender shows no allocation.

**So the gain is a quarter to a third, and the floor is far off.** The guess was a factor of three, because `net/http`, the scheduler and the pacer had been 43% of a profile. But much of that was system calls, which took 27 µs a request before and 26 after. Two thirds of those are the write, which on loopback also delivers the packet and wakes the server. The rest of the profile is flat, and looks like cache misses. A report costs more than a query in the second table only because at a low rate each request wakes a thread. How much of this remains on a load machine of its own is not known.

Drawing and encoding queries ahead saved about 1.3 µs each. For writes it was not measured apart from the sender.

## The choices

**A library's client, and not a parser of our own.** `fasthttp.HostClient` allocates nothing and has the pools, TLS and deadlines. Filling its request took 6% of the profile. Its own retries are off, since each attempt must be recorded.

**The sender must not drift from the Go client,** or the benchmark would time a client that nobody has. So the choice of a node moved to a package that both use. A test gives both the same scripted failures, and compares the requests that the nodes see. The client's gathering of queries is worked out ahead, since it depends only on the due times while answers take over 1 ms. Fault runs still send everything through the client, since there it is under test too.

One in twenty is by request, so each operator's own client is called seldom. Its basis has lapsed more often than if it sent everything, and such a write takes one more trip to its node. The rows for the Go client are a little pessimistic for that.

**Memory, and not a file.** The plan was to append answers to a file. A local pool syncs the same disk, which would then take about 50 MB a second more at scale 1. And an hour would write 180 GB, where the parsed record keeps each reservation once. So answers go to reels in memory. When those fill their room, the oldest are parsed in the background and used again, and the result says so.

**The pacer stays as it is.** Each figure is µs for a query at 20,000 a second, in two runs.

| Wakes | Sleeping in `select` | On a timer that the runtime polls | Median lateness, ms |
|---|---|---|---|
| For each request | 76, 70 | 65, 70 | 0.2 to 0.35 |
| Every 250 µs | 73, 71 | 65, 62 | 0.4 to 0.5 |
| Every 500 µs | 65, 72 | 60, 58 | 0.6 to 0.7 |

The best saves a fifth, and adds 0.3 ms to every wait. The polled timer also had a p99 of 7 to 15 ms of lateness, against 4 to 5.

**Events still come through the Go client.** Without the checker's parsing, most of an event's cost is the read.

## The saved schedule and preload

A schedule holds volumes in the compact encoding, dated from a fixed moment, and each run moves them to its own. It does not hold whole requests, since those have the run's ids, and differ between the Go and plain clients. One file serves any number of parts. Queries are not in it, since each part only ever drew its own. The nation's at scale 1 took 55 s of processor to draw and is 259 MB. At scale 3, a part read its fifth in 0.3 s.

A saved preload is the pool's own folders, and for each part its tokens and its record of the preload's writes. Reading the flights back from the pool would need no record, but the checker would then trust the pool for what had been filed. Its flights are booked a week ahead, since a stored flight cannot be moved. The time that it saves at scale 20 has not been measured.

## On a quiet machine

Three runs of `bench echo --round-trip 40ms` at scale 1, with drones and operators, on 32 cores that ran nothing else: lateness had a p99 of 0.54, 0.52 and 0.55 ms, and the generator took 2.7 to 2.9 cores. The worst class's p99 was 1.6 to 2.2 ms over the echo's 40. So by itself the generator is not the limit at the peak.

Beside the 15 nodes of a pool on that machine it is. Three runs of the whole peak had a lateness of 3.1, 3.0 and 3.0 ms, with the nodes on 17 cores and the generator on 4, and were void. With `--bare` it was 2.4, 1.8 and 2.0 ms, and the generator took 1.8 cores where that of 280435f took 2.9 to 3.2.

The guess was that it needs cores of its own. These ran in turn on that machine, three times each, for 6 s of the whole peak at 7332657:

| | Lateness, p99 | Ordinary median | Nodes' cores |
|---|---|---|---|
| As it is | 5.1, 3.2, 2.5 | 76, 65, 59 | 17.4, 16.5, 16.9 |
| Nodes kept off eight cores | 2.9, 2.5, 2.9 | 65, 59, 64 | 16.0, 15.7, 16.1 |
| And the generator kept on those | 4.1, 4.7, 3.5 | 93, 85, 86 | 14.1, 14.0, 14.3 |
| Nodes at the kernel's idle priority | 1.9, 1.6, 1.0 | 84, 72, 61 | 13.6, 14.0, 14.4 |

So spare cores do little, and only a priority over the nodes puts it on time: a woken thread waits behind a node's, although other cores are idle. That priority also changes what is measured, since the nodes then wait longer and take fewer cores. None of these was kept.
