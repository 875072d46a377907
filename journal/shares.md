# Shares: pacing each provider at the leader

## The problem

[Tolls](tolls.md) refill with pool time, in steps of 250 ms, and charge a command all its free work, since only that is the same at every node. So a dishonest node could put 7,500 costly commands ahead of everyone else's. A sample of the work that nodes really do showed the way out: an ordinary command at scale 10 searches for 2 to 4 µs, and the attack for 150. Pacing decides no verdict, so it may use a count that differs between nodes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Smaller bursts in the tolls | One step of pool time must hold a quarter of a second of honest traffic |
| A fixed number of commands in flight | Scale 20 needs several hundred over a real round trip, which is 100 ms of costly ones |
| Measured time, or the machine's backlog | A busy machine would throttle honest providers |
| Slow start | An attacker warms up with cheap commands |
| **The leader paces by counted work, and seats replace one that exempts itself** | |

The first build priced a batch by the provider's recent commands, and corrected that when it was applied. By arithmetic, a provider that turned costly at once got about a thousand commands in before the price moved. So the leader now also waits for its own Prepare, which needs no round trip.

Holding a batch looks like censorship, and an attacker could have used that to depose honest leaders. So seats relay at a quarter of the share, and not at all for a provider in debt.

A provider's batches keep their order, so its other operators would wait behind one operator's flood. That operator's room in the log is therefore limited at its own node.

## What was measured

**The target of 25 ms has not been shown, and is probably missed.** No quiet machine was to be had. These are others' clearance p99 in ms, from one run of 10 s each with five nodes, on 32 busy cores.

| Build | Load average | `none` | `flood` | `dishonest` | `dishonest-leader` |
|---|---|---|---|---|---|
| Tolls alone | 55 | | 105 | 355 | 724 |
| First build | 45 | | 36 | 124 | 122 |
| Final | 182 | 25 | 184 | 379 | 1,331 |

The last row cannot be compared with the others. Nothing shows yet that the final build is better than the first, or that it is not worse.

One kind at a time, for 4 s:

| Build | Load average | Uses its free work | Overruns it | Key of 4 MiB | Key of 1 MiB |
|---|---|---|---|---|---|
| Without the wait for Prepare | 51 | 108 | 215 | 155 | 101 |
| With it | 83 to 140 | 107 | 125 | 482 | 259 |

The rush at a hub had a p99 of 74 ms before and 41 after, so pacing does not seem to hold it back. An ordinary command is priced at about 15 µs with its bytes, so 30,000 a second from one provider would be under half its share. That is arithmetic: no run sent that much through one provider. The usual toll was doubled to let it through.

## What is left

- One command may be 8 MiB, and everyone waits while it is sent and saved. Only a smaller limit on keys and commands can end that.
- The benchmark's dishonest leader skips its pacing, but resigns when a majority complains. One that does not has four more timeouts.
- The seeded simulation's machine counts no work, so it does not exercise pacing.

## A large provider's lane collapsed

In [the first run of a nation](where-the-time-goes.md) the largest provider's writes waited seconds for the leader, whose lock was busy checking signatures. It does that only after many batches have been logged in vain, and nobody was lying.

The cause came from reading, and a simulation then showed it. A provider's nodes shared one queue at the leader. A node whose batches waited there for a timeout took that for censorship, and for 5 s sent each new batch through a seat too. Those overtook the ones that waited, which were then logged in vain, used up the lane, and were sent again.

My first test had six nodes send steadily, and passed: each always had a batch near the head. It takes a burst. In `TestNodesThatWaitInTheirProvidersLaneWasteNothing` a lane passes 1,000 commands a second, and six nodes keep 150 each under way for 5 s. Each cell has the commands done, those logged in vain, and the p99 in seconds, on simulated time.

| | A steady leader | Its machine pauses once for 0.7 s |
|---|---|---|
| One queue | 3,755; 2,373; 3.9 | 3,114; 1,135; 4.6 |
| The nodes take turns | 5,781; 0; 1.1 | 2,804; 137; 5.5, and some expired |
| **That, and the leader drops what a relayed batch overtakes** | 5,781; 0; 1.1 | 4,880; 206; 4.5 |

Both rules are the leader's alone, and change only when a batch is appended. Turns also keep one node's burst from holding up a sibling's emergency.

| Not built | Why |
|---|---|
| The leader ignores a relayed copy of a batch that it holds | A liar could flood its own lane and relay its last batch, and honest seats would depose the leader |
| The leader logs the earlier batches first | The same liar would get its whole flood in at once |
| The leader tells a sender that it holds its batches, which then relays only the oldest | A lying leader could hold a node to one batch in each timeout |
| A sender counts its siblings' progress as its own | A node whose own link to the leader is broken would not find out |

### Two more faults, after a second run

In the next run of a nation, seats accused three honest leaders of censorship. So the test was made 8 s long, and asked for no alarm. It found two faults. With one queue, the first had needed a pause of 1.5 s.

1. **A provider's own seat accused the leader.** What it relays for a sibling joins their own lane, where the leader rightly holds it. A seat now watches only rivals' batches, as it already left its own to them.
2. **Commands were overtaken again and again,** for the 5 s of relaying, until some expired. Seats relay only some of a flood, and each such batch voided the rest. A node now stops relaying once it finds a batch overtaken. If its link to the leader is truly broken, and it sends more than seats will relay, that costs it one more timeout each time.

| The leader's machine pauses for 0.7 s; 8 s of load | Done | In vain | p99, s | False alarms |
|---|---|---|---|---|
| One queue | 4,210 | 1,135 | 4.7, and some expired | 0 |
| Turns, and dropping what is overtaken | 7,685 | 207 | 4.4 | 1 |
| And no seat watches its siblings | 7,535 | 3 | 4.8, and some expired | 0 |
| **And relaying ends when it overtakes** | 8,008 | 3 | 2.8 | 0 |

**What is left.** The nation's accusers were rivals' seats, so the first fault does not explain them, and at first the simulation did not show their case. Our guess was that a leader whose machine is seconds behind holds even a seat's lane, until it has prepared what that lane last sent. That has [since been reproduced](elections-under-overload.md). And a wary leader still checks signatures under its lock.
