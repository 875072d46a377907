# What a second of replication costs

## The problem

At the peak, 15 nodes switched threads 83,000 times a second and used 11 to 13 cores, where etcd uses 9 to 10. An idle pool used 1.2. Messages, signatures and syncs are paid by the second and not by the write, since nearly every write is alone in its batch.

Waits are in milliseconds, with 30 ms between providers, on a 32-core EPYC virtual machine that ran nothing else unless it says so. Each figure is one run of 5 or 6 s with a new seed.

## The roofline

These are estimates from measured primitives, for the index's log at a beat of 2 ms.

| Each second | Each, µs | Cores |
|---|---|---|
| 12,400 messages between providers, and 1,700 within them | 8, or 71 if it wakes its reader | 0.1 to 1.0 |
| 9,500 checks of signatures, and 2,000 signatures | 42 and 20 | 0.44 |
| 2,250 syncs | 109 | 0.25 |

A profile of both logs on a shared machine sampled 13.1 cores: syncs 1.45, the scheduler 1.2, the runtime's monitor thread 0.9, sending 0.8, receiving 0.45, signatures 0.75, and the core's own decisions about 1.1.

An idle pool has 70 directed links in use, and each carries a question and an answer in every heartbeat of 50 ms. Those 2,800 messages take 0.2 cores at 71 µs. On a machine that is otherwise idle they cost about twice that.

## At the peak

`bench peak --bare`, with all variants in one build, in three shuffled rounds. The host held the machine back in the first.

| | Cores | Ordinary p99 | Query p99 |
|---|---|---|---|
| Before | 11.9, 11.1, 11.1 | 87, 76, 73 | 49, 46, 45 |
| [The monitor thread calmed](node-runtime.md#the-runtimes-monitor-thread) | 11.5, 10.5, 10.2 | 119, 80, 75 | 73, 48, 47 |
| And signatures by `curve25519-voi` | 10.9, 9.7, 9.6 | 93, 72, 71 | 54, 45, 44 |
| And a timer of the kernel's for the core | 10.5, 10.2, 10.1 | 84, 77, 74 | 52, 48, 46 |
| That, with the default timer slack | 9.8, 9.9, 10.4 | 76, 76, 77 | 48, 49, 48 |
| That timer, with four processors a node and not three | 11.2, 10.4, 10.9 | 72, 67, 68 | 44, 42, 42 |

**Signatures.** A check takes 29 µs against 51, and a signature 12 against 26. Tests hold the library to the standard one's verdicts on keys and signatures that only a liar would make. Its last release is from 2023.

**The kernel's timer lost,** and "Add a precise alarm" has its code. Go's timers fire up to a millisecond late in an idle process, so the guess was that an exact one would shorten reads. It did not, and it cost 0.5 cores in the quiet rounds, probably because a late timer had let the next message do its work. In an idle pool it saved a fifth of the thread switches.

**The fourth processor was kept,** and gives back what the monitor saved. The wait is the number that matters most. These runs are of a later build, with drones and many operators:

| Processors | Cores | Ordinary p50; p99 | Query p99 | With 3 ms added to each sync: cores; ordinary p99; query p99 |
|---|---|---|---|---|
| 3, monitor as Go has it | 13.5 | 51.3; 65 | 45.7 | 17.7; 244; 225, in a run whose generator was late |
| 3, calmed | 13.1 | 51.5; 64 | 44.9 | |
| **4, calmed** | 13.8 | 51.1; 62 | 43.0 | 14.2; 66; 44 |
| 5, calmed | | | | 14.2; 65; 42 |

### Not built

- **Skipping the check of a node's own batches** would save about 0.06 cores. That check is what shows that the batch a node answers for is one that its rivals will apply.
- **Checking signatures in batches** accepts some that a single check refuses, so a liar could make nodes differ.
- **Fewer hand-offs between goroutines.** In profiles from separate machines, all sends on channels took 1.4% of the time. The threads that the runtime wakes whenever its poller returns took 5%, and only fewer messages cut those.
- **A slower beat** [saves cores and costs waits](node-cpu.md#a-third-attempt).

## An idle pool

A node had about twenty chores and two logs, each with a timer of its own. They now all fall on multiples of 50 ms of the wall clock.

| | Thread switches a second, on a shared machine | Cores, on a quiet one |
|---|---|---|
| Before | 17,900, 18,200 | Not run; 1.16 and 1.28 on the shared one |
| Chores together, and the monitor calmed | 14,000, 13,700 | 1.12 |
| Beats too | 8,400 | 0.83, 0.76 |

Part of the last gain needs the nodes' clocks to agree within a few milliseconds, so that a seat's round serves its mirrors too. On separate machines it may be smaller. The target of 0.4 is missed. What is left is mostly heartbeats, and slower ones would leave less room before a busy peer is taken for dead.

## The tick of a large pool

Simulated, with 25 providers and 1,500 writes a second. Writes had a p99 of 54 to 55 throughout.

| Longest tick | Messages a second from a seat; from the leader | Query p50; p99 |
|---|---|---|
| None, so 15 ms | 2,800; 7,700 | 47; 60 |
| 10 ms | 3,600; 8,400 | 42; 51 |
| 8 ms | 4,100; 9,000 | 41; 47 |
| **7 ms** | 4,600; 6,600 | 39; 45 |

At 7 ms a tick falls on every append, so the leader sends least. It also leaves 10 ms of the target's 55 for real work. It has not been run on real processes.

## The slowest requests

With drones and many operators, the longest wait at the other providers was 232 when the leader's provider was killed, and 338 and 361 when two froze in turn.

**A rolling restart misses its 200 by far.** Six nodes restarted in 26 s, and the longest wait was at least 3,800. The generator was 11 late at p99, so the machine was short too. In a run at a fifth of the load, on a very busy machine, the slowest writes all spent about 1,500 at a node that had just started, and not in either log. By the code, that is `AwaitPresent`: such a node says that it is not ready, but takes a write and holds it until a majority has heard a new reading. It now answers 503 at once, unless it leads its book. At a tenth of the load, with 15 restarts in 45 s, that cut the seconds that had a wait over 200 from 16 to 1, in one run of each on a shared machine. The first draft also refused 3 of 60 new pools' first writes, probably because a node can seem to be starting again just after it has said that it is ready. Such a node now waits, and none of 60 was refused. Keeping the port shut until the node is ready would have done the same, but would also hide the status of a node that never gets ready.

**With 0.5% loss and 4 ms of jitter,** the worst class had a p99 of 97 and queries 72, against 70 and 55. The nodes used 17.4 cores where they use 13.8 without loss, and the generator was 4.4 late. That run already judged [copies](real-packets.md) by their own delay. Before, a copy that came on time could count as late after two losses in a row, and so switch copies off. That change's own gain was not measured.
