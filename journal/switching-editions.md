# An edition of geozones is staged, and switched to in one command

It replaces "Re-importing with no gap" in [geozones](geozones.md), and [what an import leaves alone](imports-beside-other-changes.md).

Its order of imports, by when each began, has been replaced: see [naming an edition](naming-an-edition.md).

A large edition is no longer written in that one command: see [instalments](instalments.md).

## The problem

An import wrote one zone at a time. So it needed a turn in the fence to keep out other imports, stand-ins to keep sky closed between two writes, each node's memory of changes by hand, and four kinds of note in the book. Each guard left a gap, and the README listed five. In the worst, an older import whose upload stalled lifted a newer edition's prohibited zone, and a flight was cleared there. That was shown on real processes with the command line.

## The rule

1. Each new or changed zone is staged by a command of its own, in a *sheaf*, which closes nothing.
2. One command, `Switch`, puts the sheaf in force and lifts what has gone, or does nothing.
3. Each set remembers when its last change began, and takes only an edition that surely began later. A replacement or a lift by hand is such a change.

A switch reads admissions as it writes, so an admission races with nothing. It leaves a record in the fence for each zone, or an admission that it overtook would bring a lifted zone back. Queries and dry runs wait while it writes, since they otherwise see the state between any two changes.

## When an import begins

The index keeps an upper bound on the beginning of the edition in force, and a challenger brings a lower bound on its own. So doubt gives 412, and never the wrong edition.

| Bound | Covers |
|---|---|
| The log's position when a node first read a try of the call, noted in the book | A slow upload, and a try that was turned away |
| The request's basis, or that of its first unanswered try | A try that is held up before any node reads it |
| The present, less the client's wait (`Airpact-Waited`) or the socket's, with a second of doubt | A client that has heard from no node yet, and a plain request at a paused node |

One run is left that nobody can tell from another. An import that no node has heard of, and that began under a second before a newer one, looks just like one that began after it. So does a plain request that a proxy holds, for any time.

The note of a first arrival is the only note that stays. It was deleted at first. But a client that follows the earlier manual sends no `Airpact-Waited`, and its retry after a 429 would have counted as new.

## Options

Only the chosen one was built. The others lost on argument.

| Option | Why not |
|---|---|
| One command with the whole file | A command has 8 MiB, and a file 64. Its outlines would be checked under one toll |
| Decide in one command, and write a bounded part at each clock reading | Sky that passes between two zones is open between the parts. That needs stand-ins again, or staged zones that block while no query shows them |
| Ids from a zone's content, so that adding and then lifting is enough | Flights are admitted by a zone's id, which the manual promises to keep |
| The first to finish wins, as with `If-Match` | The newer edition loses whenever an older one is under way |
| A command that begins an import and ends earlier ones | A file that proves unreadable would end a good import |
| Order by the file's own dates | Many files have none, and it forbids going back on purpose |

## The price

The switch is the longest thing that the ordered step does for a provider. `BenchmarkSwitch` changes every zone. These are means of three, on four threads of a machine with a load of about 160 on 32 cores:

| Zones | One volume each | 70 volumes each |
|---|---|---|
| 1,000 | 6.9 ms | 10.7 ms |
| 10,000 | 92 ms | 93 ms |
| 50,000, the limit | 533 ms | |

The profile is flat: the table, the heap of expiries, the shapes and the spatial index each take a part. To keep one provider from pausing the pool again and again, it rests twenty times as long after a switch of over 200 zones. Its node waits that out.

`BenchmarkImport`, once each, on five providers on loopback, at a load of 50 to 60:

| 10,000 zones | 280435f | Now | A rival's worst clearance, 280435f | Now |
|---|---|---|---|---|
| New | 33.9 s | 34.0 s | 42 ms | 292 ms |
| 1% changed | 2.6 s | 3.0 s | 14 ms | 13 ms |
| All changed | 64.0 s | 33.4 s | 118 ms | 207 ms |
| Lifted | 1.6 s | 0.4 s | 37 ms | 156 ms |

So a country's first import now pauses the pool once, for a few tenths of a second. If that matters, the next step is to put staged zones in the spatial index ahead, unseen, and let a switch flip one number that every search reads.

A stream still gets one event for each zone. The first order was the file's, and then the lifts, so a zone could move before a new one took its place. New zones now come first. No order helps two zones that swap places: a reader that draws after every event shows one place open for a moment, which the stand-ins used to prevent. That was [fixed later](bugs/stream-gap-between-zones.md).

## Wrong guesses

- The first version dated a beginning by run time. A plain request that had waited a minute at a paused node then passed for newer than an edition two seconds after it. Run time gains at least a fixed amount in each round of readings, so it is no stopwatch over a minute. The present is. If time has been set back past a change's date, only positions in the log count.
- A stale basis was to get 425, as elsewhere. But a client sends again after 425, with a new basis, and that was one of the five gaps. It gets 412, so the Go client asks for a new basis before every import.

## What changed for users, and in the checks

An import used to go round a zone that was changed by hand meanwhile. It now gets 412. The repeat of an import that landed gets its first answer even after a newer edition, where it got 412.

Stand-ins that an earlier release left are ordinary restrictions of their set, until the next import lifts them. A log of 280435f with such an import is replayed in `TestAStandInOf280435fStaysUntilASwitchLiftsIt`.

Fault runs race two imports, and hold up or cut short the older. `check.JudgeEditions` demands that every query shows one whole edition, and none older than the last that was certified. With the order taken out of the index, a run of 10 s failed on that rule.

## What a second check found

A model that had not written the code ran it on real processes. Four importers raced editions of 60 zones whose names moved round the same 60 places, while nodes were killed, paused and wiped. In two runs of 100 s there were 302 imports, 19,309 queries and 19,310 answered filings into the zones. No query saw a mixed edition, no filing was granted, and no refused edition was seen. An import of 280435f that was cut with 200 stand-ins was upgraded and finished, with no place open at either step. Imports went on after a rival's disk was wiped, after the authority moved, and in a successor that was founded with a sheaf waiting.

| Case | What went wrong | Now |
|---|---|---|
| A credential is revoked while its 30,000 zones are staged | The credential was last checked when the file had arrived. The import ended 3.6 s after the revocation's 200, and lifted a prohibited zone. A suspension did no better | The caller is checked again just before the switch. [The earlier rule](bugs/cut-import-says-nothing-changed.md) let it finish, since a stopped import left half an edition. Its test now demands 401 and no change |
| A node dies with over half of the provider's quota staged | The sheaf kept its room for 15 minutes, so the repeat got 403 and was told to import fewer zones. This was seen with a quota of 1 MiB | A zone that does not fit takes room from its set's earlier sheaves, whose switch is then refused whole |
| The provider's quota is 100 writes a second, and 550 zones change | The 64 zones on their way compete for that rate. One lost for 4 s, which failed the whole import with 429, and a repeat began again from nothing. In simulation, 200 zones failed so at 10 a second | A zone tries again for as long as others get through |
| The command line of 280435f sends to a paused node, and then to a sibling | It sends no `Airpact-Waited` and has no basis yet, so its retry counts as new. It replaced an edition that had begun 2 s later | No node can know. It is a step in the changelog. No import by the new command line or by plain HTTP did so |

Dropping a set's earlier sheaf whenever a later one opens would be simpler. But an import that was held up opens its sheaf late, and would then spoil the newer edition's even with room for both.

A switch that renamed all of 50,000 zones held a rival's clearance for 2.0 s, on a busy machine, and no report for over 0.1 s. So did 150 zones of 15,000 vertices, though it is not known whether their switch or their staging did that.

## A failed import can take over 5 s

`TestChaosAsZonesAreLost` failed once, at a load average of 240: an import got 503 after 5.13 s. It was sent just as every seat was killed. From the code, each step of an import waits up to 4 s, and begins only after the file has been read and earlier zones have been staged. So we infer that those took 1.1 s on that machine. The fault runs let an import that succeeds take longer than 5 s, and not one that fails. Neither the check nor the wait was changed.
