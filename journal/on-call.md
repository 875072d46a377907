# Getting out of holes

An engineer who tried the ordinary disasters found several with no way back. These are the choices that were not obvious.

## Freeing a provider that has gone

The charter's `freed` list acts once, as the amendment applies, like `time_set_back_to`. A sweep spread over clock readings would need a cursor in the snapshot, for something that happens once in a pool's life. So the ordered step scans the table once. Freeing 20,000 one-volume bookings took 134 to 139 ms in three runs on a busy machine.

The first rule was "free what has not begun". The test's 360-day booking showed that to be useless: a plan must start within 31 days, so a long booking has always begun by the time that anyone cares. The rule now rests on activation, which a removed provider can no longer do. Raw reservations and standard intents that have begun are spared, since a drone may fly those without the index being told.

## Certificates

A node reads its pair of files each second, and ignores SIGHUP. One rule then covers tools that signal, tools that do not, and mounted secrets. The alert needs both "under 14 days" and "under a fifth of its life", or a one-day certificate would raise it for ever.

## One request's story

Nothing is passed down a request but its admission ticket, which already was. The ticket adds up three waits, and the log line and the span are built from them after the answer. Spans opened along the way would have put a context and several allocations on every request.

The id and the counting cost 420 to 650 ns and two allocations a request (`BenchmarkStory`, three runs, at a load of about 100 on 32 cores). A whole query over loopback, with its client, took 89 to 96 µs before and 83 to 97 µs after, in four alternating runs of `BenchmarkQuery` on that machine, and four or five more allocations. The OTLP exporter takes the program from 54.1 to 59.4 MB, mostly for gRPC, which its HTTP form imports too.

The wait for the pool is split by timing entries, outside the core, at three moments: arrived, committed, applied. The leader's share is what is left. The first plan used only the node's own clock, which fails at a mirror: its seat feeds it an entry after all three, so a slow disk would have been blamed on the leader at two nodes in three. The seat's two waits now travel with the entry, in at most 12 bytes. All the timing for one entry and one command takes 98 to 100 ns and no allocation (a throwaway benchmark, three runs, on a busy machine), against a clearance of milliseconds.

A write that gets no verdict is not split, since only the core knows which entry holds a command before it is applied. Nor is a query's round. Their lines give the leader, the overdue providers, the latest sync and the unapplied entries.

## A lost site

A rival relays a signed file. Opening `POST /v1/charter/updates` to anyone would have saved that telephone call, at the price of signature checks and log writes with no credential. The rival also supplies the charter, so it could list its own key among the provider's nodes and have that signed: `move-node --against` signs only for keys that are in the folder.

The first test hung. One node caught up, and its siblings then tried to follow it at its old address, because a node that is behind took nothing about its own provider from a peer's changes. It now takes addresses, for keys that it already trusts.

## A lost majority

Three designs were weighed, and only the last was built.

| Design | Why not |
|---|---|
| A pool with a new name, whose first state is the exported index | The name is in each book's group, in backups and in old passes, so all would need converting. Every later node would need the export for ever |
| The survivors write the old entries into a new log | A new command that bypasses every rule, and hundreds of megabytes through the log |
| The same name and first charter, and a snapshot put in each node's folder | |

The snapshot is the longest log, replayed by the audit, with a charter of the survivors under new keys. To the rest of the system that is an amendment followed by a power cut, so the core has no change, and cursors simply go on. Nobody has signed that snapshot, so a node replaces it at its first checkpoint. Gathering signatures first would have cost the survivors a second exchange of files.

The log is taken to its very end, committed or not, since a gone provider may have acknowledged those entries. "Longest" is by term and then length, but a liar can make up a tail with a high term. So a copy must also hold all that each other copy knew to be committed.

An old node cannot be told over the mesh, which refuses its key. But a TLS server shows its certificate first, so the notice rides in that. It is signed at the founding and not in the export, or whoever held two abandoned exports could stop a healthy pool. It takes two providers' notices, or any one provider would have a switch that stops the pool. The price is that a lone survivor stops nobody.
