# Reports are kept by the node that took them

## The problem

A report reached its track only if it was accepted, and then by one message that could be dropped. A node vouched for any time in which it had run, so the track called each such loss a silence. Independent testing showed that for reports that were shed, came after a cancellation or a revocation, or were taken by a rival behind a firewall. The last kind had been answered with 200.

## The rules

1. A report is recorded once its sender and position are checked, before anything decides its answer.
2. Its taker writes it to disk and sends it on before any answer, and keeps it until the book of the flight's provider has it.
3. Every gap means "not recorded". `lost` stays in the answer and is always true, so earlier clients read it rightly.

## Options

Only the chosen design was built. The other figures are computed for a provider with 33,000 reports a second.

| Option | Outcome |
|---|---|
| Number the messages, and vouch only for times with none missing | It marks a loss and does not prevent it |
| Answer only once a second node has acknowledged, or the disk has synced | A round trip or a sync for each report, and a drone in trouble would wait for a provider that is down |
| Keep until a node has acknowledged from memory | That node can crash in the next 80 s, and a provider may have one node |
| Keep until a node says that all it heard up to some number is saved | Each node needs a state for each sender, which its restart must void |
| Send every report by a second, reliable channel in place of the first | It needs a proof or a signature with each report, about 200 bytes for 39 |
| Offer every parcel again after two minutes, and let the provider write what its book lacks | Chosen. The receiver keeps no state, and an offer may be repeated or go to any node |

Parcels are 30 s long because the check costs a seek for each flight in each parcel. At 10 s that would be 10,000 seeks a second.

The usual message waited up to 10 ms for its link, so a node could answer and die with it. The links are now pushed before the answer. A bulk still pays once, but a single report pays a system call for each node that follows its flight.

The spool is never synced. A sync on the log's disk could delay a clearance, and a crash of the program takes nothing that the kernel has.

## Writing before the answer

At first a duty wrote the spool ten times a second, on the wrong guess that an answered report is always in its provider's memory. One that is refused was sent up to 100 ms later, and one at a rival that is cut off is sent nowhere. So [one crash lost answered reports](bugs/crash-of-the-taker-loses-an-answered-report.md). Only the last option here was built.

| Option | Outcome |
|---|---|
| Write more often | It narrows the hole and leaves it open |
| Write on the request's goroutine | A write cannot be timed out, so a hung disk would hold every report |
| Copy into a mapped file | No system call, but a page fault can hang in the same way, and a full disk sends a signal |
| One goroutine writes, and answers wait for it with a limit | Chosen (`tracks/batch.go`) |

The write begins once a call's reports are read, so it runs beside the round or the log's write, and delays no verdict. A call that must still wait first gives up its turn and its worker. The wait is in `Call.proceed`, which every answer passes, since a parked call can fail outside its handler.

The limit of 200 ms counts from when a batch was first asked for. A disk that hangs so delays the answers of two such spans, and none after them.

`BenchmarkSpool` adds 2,500 single reports a second on a real disk. It ran three times each way, at a load of about 45 on 32 cores.

| For each report | Answered first | Written first |
|---|---|---|
| Processor time in µs, with the benchmark's own | 28, 29, 26 | 45, 42, 54 |
| Mean wait in µs, with no round to hide it | 1 | 20, 19, 25 |

That is about 19 µs for each call, or 5% of one core. A bulk's reports share one write. A refused report now also costs its sends at once, as an accepted one does, and the benchmark leaves that out.

## When the disk does not take them

Reports that were answered from memory [died with their taker](bugs/full-disk-and-a-crash-lose-a-report.md). Only the last option was built.

| Option | Outcome |
|---|---|
| Answer 503 until the disk has the report | A starved machine would refuse drones in the air, and a refused report belongs in the track too |
| Mark a gap after every crash | A hung disk and a crash leave the same files, so the gap must last until the restart. Every track in the pool would get it |
| Mark one only if the node's last word to its disk and to the provider differ | It still marks every track of a provider for the whole outage, since a thinned piece does not show its short holes |
| Keep a reserve file for a full disk | It does nothing for a slow one |
| Send the reports to any other provider | That shows exact positions to a third party |
| Send them to the taker's siblings before the answer | Chosen (`tracks/lend.go`) |

## What was kept, against the first plan

The plan was to delete `listened.go`. But `flown` would then say "no drone, and nothing lost" after every node had lost power, and a leg would be drawn across that loss. So nodes still vouch, and that is used only to add doubt. With no silence to protect, the allowance of 2 s went too.

`flown` must also know of reports that are still at a rival. Asking every node at each search was the first idea. One dead node would then make every answer doubtful, even about last month. So each node tells each other what it owes once a second, and only the time since a node was last heard is in doubt. That time is in memory: a node that has restarted doubts the whole period until it has heard from all.

## On real processes

A drone reported random places, and each of its 80 answered reports was looked for within 5 m of the track. The taker was wiped just after an answer, at home and at a rival. Then every home node was killed while the rival took reports. Then the two providers were cut apart, and all six nodes were killed in turn before the cut ended. None was missing 2 s later.

The first run killed the home's nodes within seconds of the rival's wipe, and lacked ten reports from the wipes. Until the book has a report, its only copies are on its taker's disk and in its provider's memory, and that run took both. The second waited 90 s there.

## What it gives up

- **A rival's late reports carry no proof.** A proof of the pass cannot be checked once that pass has been replaced, and a restore replaces them all. Dropping such reports would lose confirmed ones, so they are kept and marked `unverified`. A lying rival can so add marked points to a track. They have their own buffers, so they cannot crowd out true ones.
- While a disk is full, or takes over 200 ms for a write, reports are answered once they have been sent to the taker's siblings. A crash then loses those that reached no other node, and leaves no gap in a hole of under 10 s.
- A rival has the exact positions that it took on its disk for two minutes, or for as long as their provider is away.
- A credential is checked against the node's own copy of the book. A report that comes just as its credential is revoked is recorded, and then refused.
- A request that is turned away before its body is read, for its credential or for overload, leaves only a gap.
- A report whose message is dropped is missing for two minutes, and a leg may be drawn through its time meanwhile.

## Cost

`BenchmarkReports` in `api` ran three times each way, on a machine with a load of about 65 on 32 cores. These are seconds of processor time, with the client's and the setup's. They show no cost above the noise. That benchmark has no real links or disk, so the push and the writes are not in it.

| | Without | With |
|---|---|---|
| 200,000 reports in bulk | 5.5, 5.8, 4.6 | 5.1, 5.4, 5.3 |
| 20,000 single reports | 3.8, 7.3, 4.4 | 5.7, 7.9, 4.0 |

Each node sends each other node 41 bytes a second.

Each report is 39 bytes in a file for two minutes, so about 50 MB at a node that takes 11,000 a second. The spool is bounded at 256 MB on disk and 32 MB in memory. What it drops is named by `flown` for as long as its taker runs.
