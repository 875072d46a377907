# Lossy links, slow leaders and planned restarts

Later work changed several of these findings: see [real-packets.md](real-packets.md) and [handovers-and-rushes.md](handovers-and-rushes.md).

## Problem

At a 30 ms round trip v0.3.0 was quick only while nothing was wrong. With 0.5% loss its p99 was 94 ms. A leader with slow links kept the lead. Queries took 52 ms while a provider was down, and a planned restart cost up to a second.

Waits here are in milliseconds, at a 30 ms round trip unless it says otherwise. "Simulation" is `waits_test.go` on three seeds, which counts no processor time. "Peak" is one run of `airpact bench` at scale 1, at a81f4fa, on a 32-core virtual machine whose host held it back by varying amounts. No run had a wrong answer.

## Is the model of loss honest?

The proxies hold a lost packet back and do not drop it. To check that, three TCP connections carried the same messages for 12 s between two network namespaces, 15 ms apart, with 0.5% of packets really dropped. The table has the one-way delay's p99, from one run each on a busy machine.

| Messages a second | Model: one connection, first of three | Real, BBR | Real, CUBIC |
|---|---|---|---|
| 400 of 200 bytes | 50, 22 | 49, 25 | 48, 29 |
| 1,000 of 1 kB | 53, 25 | 61, 37 | 152, 63 |

It is fair for light traffic, and nearly so with BBR. With CUBIC the heavier flow, which is about a leader's at the peak, is limited by the sender's window, and the model flatters it badly. Such a link can also look full, which stops the copies. So the manual asks for BBR.

## Loss: copies on spare connections

At a thousand messages a second, 0.5% loss held up a sixth of them, since TCP delivers in order. A clearance needs several links to be clear at once.

| Option | Verdict |
|---|---|
| **Two spare connections, first arrival wins** | Chosen. Each connection is in order and complete, so the receiver needs one counter and no buffer |
| One spare | Not built. Both would be stalled about 3% of the time, which a p99 still sees |
| Datagrams or QUIC | Not built. One QUIC stream stalls as TCP does. Datagrams need another port, their own congestion control, and proxies for UDP |
| Copies always | Not built. They triple a leader's traffic, which would fill a thin link |

| 0.5% loss and 4 ms of jitter | Ordinary p50, p99 | Query p50, p99 | Cores |
|---|---|---|---|
| No copies; 600 writes and 2,000 queries a second, load 20 to 40 | 56, 103 | 45, 80 | 5.3 |
| Copies; the same seed | 53, 75 | 41, 60 | 6.2 |
| Copies; peak | 60, 78 | 44, 61 | 12.5 |

That misses the aims of 70 and 55. A later run of the second row at a load of 130 had a p99 of 181, with the generator 28 ms late.

**Wrong guess.** Copies were first allowed wherever the charter's round trip was over 5 ms. A local pool's charter says 30, so every busy processor passed for a lossy link. The link now measures its own round trip. A stalled machine behind a long link can still switch copies on.

## A slow leader

Any rule that compares what seats say of their own speed lets a liar win. So a seat says only that the leader is slow, and judges candidates by its own timings. It uses the mean of its probes: a process with a tenth of a CPU answers some at once, so their minimum would hide it.

A complaining seat could simply stand for election. But its log trails a leader that is still appending, and a candidate ignores that leader's entries. So the leader resigns on a majority's complaints, and is deposed only if it does not.

| Peak | The other providers' median write, by second; the fault begins in the third |
|---|---|
| `slow` | 52, 54, 183, 186, 61, 54, 53, 55, 55 |
| `starved` | 53, 52, 133, 428, 222, 288, 53, 58, 52. The longest wait was 2,166 |

The lead only leaves a provider that is clearly slow. It does not seek the best of several fair ones.

## Reads

| Simulation | Median | p99 |
|---|---|---|
| One provider down | 48 to 49 | 62 to 63 |
| The same, and the leader reports its writes a trip late | 36 | 48 |
| The same, and a seat acknowledges within a tick to one that has just asked | 36 | 41 |
| All up, before and after that last change | 36 | 42 to 44; 40 |

Writes did not change. With very unequal round trips, the late report can delay a write by up to half the leader's shortest round trip, so it is used only while a seat is down or slow.

## Failover and restarts

An election now starts one round trip before the timeout, since its pre-votes disturb nobody. In the simulation the longest wait after a leader froze fell from 403 to 420 to 354 to 378, and was 367 to 377 when a second followed. At the peak the first was 424, which misses 400. Starting earlier still would take a long garbage collection for a death.

That change broke `TestADeadLeaderStaysDeadWhenTimeoutsStretch`, which showed two faults. A seat that had died with the leader still counted as first in line. And a candidate gave up on its votes sooner than its pre-votes had taken. A later change of timing broke `TestSlowDisksSlowABareMajorityAndLeaveItALeader`, and showed a third: a seat could stand again while its vote was still on its way to the disk.

In the first `frozen` run at the peak, the survivors' waits rose to 11 s and 1,481 requests failed. It began when the frozen nodes were killed, before the second freeze. The likely cause is the generator, which retried tens of thousands of their queries in the process that also runs the proxies. Once it stopped sending those, the same scenario had no failure and longest waits of 465 and 564, on a machine at a load of 70. No profile was taken.

A stopping node now has a sibling claim its seat first. A starting one used to listen before it had replayed its log, and so kept callers waiting. In `rolling` the longest wait was 164 to 169 in the simulation, and 186 at the peak, over the 11 nodes that fitted into 24 s. The longest are the leader's restarts. At scale 0.05 the build before already had 191, so the small scale hides the problem.

## CPU: three that lost

Peak with no added delay, 5 s, seeds 71 and 72. The first figure of the first row is from a much noisier minute. Every row had the needless copies described above, which makes messages look dearer.

| Design | Cores | Ordinary p50 | Ordinary p99 |
|---|---|---|---|
| None | 12.2, 11.1 | 12.8, 5.4 | 46, 15 |
| Idle mirrors are fed every 50 ms, and not 15 | 11.7, 10.8 | 7.4, 5.4 | 24, 22 |
| The leader's pace is 1.5 ms, and not 0.5 | 10.7, 9.6 | 7.0, 5.5 | 21, 21 |
| `GOMAXPROCS` follows the load | 10.3, 9.7 | 14.3, 7.6 | 38, 24 |

The first is within the noise, and delays events at mirrors. The second saves about 13%. But in the simulation at 1,500 writes a second it adds 1.4 ms to the median, and 1 ms of pace adds 0.7. A quiet node sends at once under any pace. The third saves as much and adds 2 ms, and with one thread a costly request would hold up the log. The wait matters more than the CPU, so none was kept.

## Left open

- **Ordering digests,** with each batch sent straight to every seat, was not built. It saves no trip, and a seat would have to fetch any batch that a liar kept from it before it could acknowledge.
- **The waits of almost exactly 300 ms** on separate machines were not reproduced. A healthy simulation's longest write is 51, so the protocol's resend is an unlikely cause. TCP's timeout after a lost last packet, 200 ms and a round trip, plus a clearance, comes close. That is a guess.
- **The healthy peak at 30 ms** was run once, in the noisiest minute: p99 148. It shows nothing about the aim of 60.
