# Judging a long run

## The problem

Five minutes of scale 5 are 36 million requests. They ran five load machines of 32 GB out of memory in the checker, so the run had no verdict, and no waits either. A run of 110 s took 234 s to judge.

The waits are now printed before anything is judged. With `--json` they go to standard error, so that standard output stays one document.

## How it was measured

Three cores cannot send that load. So a real pool of five nodes took scale 5's sky, operators and 50,000 subscriptions from five parts, with a fiftieth of its writes and queries and a fortieth of its drones, for 300 s. Events were notices. Every exchange was saved, and replayed through the recorder and the checker, with the heap measured after each step. That was 185,000 writes, of which 138,000 were the preload, 607,000 queries, 95,000 reports and 4.2 million events.

| For each | Bytes as it came | Bytes in its own part's history | Bytes in a share that is being judged |
|---|---|---|---|
| Query | 2,335 | 160, and about 700 for the reservations that it was the first to show so | 155, and about 450 |
| Write | 1,500 | 2,300 | About 5,500, of which 380 for each volume |
| Report | 290 | 230 | About the same |
| Event | | 33 | 33 |

The second figure for a query falls as a run grows, since more answers repeat what others showed. A write gives 93 events, so the full run has about 210 million: six for each request.

## What took the memory

**It was mostly the events.** A share was sent every event of every part, with those of other places blanked to a cursor. It then held them as they were decoded, as they were merged and as they were joined into readers. A second run showed it: with 15.4 million events among five parts, each part held 1.6 to 1.7 GB, whatever its share. That is about 100 bytes for each event of the whole run, so 22 GB in the full one. Adding machines made none of that smaller.

Beside that:

- A part held its own history, each outgoing share as one gob message, and its incoming share, all at once.
- Every part hears of nearly every version, so a share held each version five times.
- The generator's requests and samples stayed in memory, and the collector allowed twice what was live.
- Unread answers had 8 GB. A part gets 15 GB in that run, so for nearly half of it the generator was parsing answers. I first reckoned on 9 GB, from a small run, since hubs multiply with the scale. But an answer at a hub is 4.2 kB at scale 0.15 and 8.5 kB at scale 5.

## The options

| Option | |
|---|---|
| Judge as the run goes, and forget what is settled | Not built. It takes processor time from the generator, and a request with no outcome keeps a flight unsettled for any length of time. Every rule would change |
| Parse answers as they come | 19 to 22 µs for each query or report, against 0.9 to keep its bytes in memory. It is now the last resort |
| Compress the unread answers | Not tried. They are ids, tokens and packed coordinates, and what repeats is far apart |
| More shares than machines, judged in turn | Not needed yet. It would bound a share's memory for any length of run, but [smaller shares overlap more](judging-by-place.md#how-much-a-share-needs) |
| **Keep unread answers on disk, and hold one large thing at a time** | Kept. The disk costs 2.0 µs for each query or report, off the goroutines that are timed |

No rule changed.

1. Unread answers take an eighth of the heap's budget, and the rest go to a temporary file. With a local pool they take half, as before, since writing to the nodes' disk might slow their syncs. A slow disk costs memory, and delays no request. Once under 1 GB of disk is free they take as much memory again, and after that they are parsed.
2. A part writes each share to a file, and its streams to another, and frees its history.
3. Shares travel in small parcels, from all parts at once, into one set of tables.
4. A share gets its own events. Of the others it gets only a stream's last, its resyncs, and those whose cursor some stream resumed from. Nothing else was ever read from a blanked event.
5. After the run the heap grows by only a third between collections.

During the run the heap still grows to its budget of 16 GB, on purpose: a smaller one would mean more collections among the waits.

## Measured

That second run was scale 0.1 with 50,000 subscriptions for 300 s, once with each build. It has one hub, so two shares have most of the work. It overloaded the pool, the more so in the old build's turn, which therefore judged less. Five parts shared three cores.

| | Events | Queries | A part's most live MB | Seconds to judge |
|---|---|---|---|---|
| Before | 15.4 million | 327,000 | 1,560 to 1,700 | 120 |
| After | 19.6 million | 602,000 | About 270 to 790 | 139 |

These are one part's processor seconds in the replay, with the collector off.

| Step | |
|---|---|
| Parse its answers | 2.7 |
| Sort them by place, and write them | 1.7 |
| Read its share | 0.8 |
| Judge its share | 8.7 to 11.5, and 7.4 to 8.8 with the two changes below |
| Judge the order of its streams | 0.3 |

The machine's speed varied twofold between replays, so each change's gain is given against the time for judging flights in the same profile.

- **Solids that are far apart skip the exact overlap test.** Checking that an event lies in its subscription's area went from 1.3 times the flights' time to 0.6.
- **Queries are judged patch by patch,** since in the order of their asking they mostly waited for memory. They went from 2.5 times to 1.2, with the first change too. They were not profiled apart.

Three mistakes were planted in the replay: one reservation left out of one answer, one event dropped and one repeated. They broke *visible*, *event gap* and *event once*, and nothing else was reported. Every planted fault in the checker's tests is now also read back from disk, and those that can be split go through the parcels.

## The full run

Scale 5 for 300 s, from five machines that each gave its part 7 cores, was **judged whole, with no wrong answer.** That build lacked the two changes above, and had the memory limit that is described below.

| For each part | Estimated from the replay | Measured |
|---|---|---|
| Unread answers on disk | 13 GB | 13.1 to 13.2 GB |
| Its history | 7.5 GB | 7.8 to 8.3 GB, after 65 to 84 s |
| The shares' files, once the answers' file is freed | 6 GB | 6.3 to 6.5 GB, after 110 to 126 s |
| Its share, live | 8.5 GB | 7.6 to 9.7 GB, and 114 to 298 s to judge |
| Judging in all | 100 to 130 s | 455 to 472 s |
| The most that the process held | | 19.4 to 22.3 GB, during the load |

**The estimate of time was wrong by four times.** The replay had the collector off, and that build held the heap under a memory limit of a third more than was live. The gaps between objects count towards such a limit, so it leaves little room, and the share with the most memory was by far the slowest. The replay shows the same, in a share of about 450 MB:

| The collector's rule | Collections | Processor seconds | MB held |
|---|---|---|---|
| A limit of 600 MB | 44 to 54 | 17.7 to 20.7 | |
| A limit of 900 MB | 4 | 7.5 and 9.6 | |
| **Growth by a third** | 8 or 9 | 9.2 to 10.8 | 750 to 790 |
| Growth to double | 3 | 9.2 | 1,040 |

So the limit is gone. The full run has not been timed since.

In that run the generator's lateness had a p99 of 14 ms, against 4 to 6 in three other runs, on other machines and with no file. The cause is not shown. On three cores with memory to spare, 20,000 answers of 2.3 kB a second were recorded as punctually with the file as without: a p99 of 1.1 ms either way. Two suspects remain. A run that long passes the heap's budget, and collects among the waits. And 13 GB of file pages beside that heap fill the machine, so the kernel must reclaim.

## What stands in the way

- **Memory still grows with the length of a run,** by about 1.6 GB of live heap a minute at scale 5. A disk of 20 GB is full after about eight minutes.
- **Scale 10 with ten parts has not been run.** By the same estimate a part gets 23 GB of answers, which a disk of 20 GB and the memory that is allowed just hold. It then has 12 to 14 GB live, and holds up to 24 GB.
- The ground is cut by the number of plans, so a run whose subscriptions crowd one place is judged unevenly.
