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
