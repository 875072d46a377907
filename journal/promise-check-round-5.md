# The fifth check of the promises

Since [the fourth check](promise-check-round-4.md), the product gained logins, custody, geozones, history, tolls, a successor pool and new pacing. This check was made by somebody who wrote none of them. Its author then wrote most of the fixes below, so those are not independent work.

## What it found

| Found by | Defect | Outcome |
|---|---|---|
| Reading, and then seed 61821 | **Two imports of one set opened sky that every edition closes**, and both could get 200. One lifted a zone that the other kept, and the other lifted its replacement. More often they left a mixture | Fixed, ef7109b |
| Seeds 61801 and 61803 | **A cut-off node took up to 3 s to refuse.** It proved or applied a round from before the cut late, and so counted as available for 2 s more | Fixed, 165ec6d |
| Seeds 61907 and 61912 | **A flipped bit in a book's blob file ended the process at every start**, by a panic in Pebble | Fixed, f89fd9b, which was written before these runs and was not in their build |
| Seed 62007 | **A flipped bit in a book's table kept a node down for good.** A snapshot read the damaged block once for every later write, so the node could not close in 7 s, and never reached the start that mends tables | Fixed, 5a420a4. The kept disk then restarted in 1 s |
| Seed 62114 | **A good standard token got 401** at a node with a lost disk, a clock a year ahead and no majority | Fixed, 369a16f. It gets 503 |
| Reading | A node that lagged served one read under a login's old operator | Fixed, 531bb10, and for read-only logins 59d0816 |
| Seed 61801 | A twin and a change of the charter stopped the pool for 17 s, as nine nodes rebuilt twice | Shortened, 165ec6d. Such runs still waited up to 14 s, and no rule limits that |
| Seed 61823 | History lost most minutes of a run: one of five was on no node, and three were at one provider | Lessened, 4827d30. In the last pass, 48% of its answers were still "no record". None was wrong |

Six more failures were the rig's own. Each change to it is narrow, and says what it excuses.

| Seed | The rig's mistake |
|---|---|
| 61805, 61809 | It froze every node and killed them one by one, and counted the frozen time as a slow answer |
| 61807 | The liar's own nodes refused the pass of a flight that only the other branch had activated, which they may |
| 61823, 61913 | The new calls were held to limits that the manual does not give them: history needs no majority, and an import may take over 5 s |
| 62014 | A flight's first plan, less its past, had the very volumes of its second, and the checker took one for the other. The first fix would have let a lost write pass, which a second reader caught (cf89695). The kept history passes |

## Fencing imports

An import works out its writes from the set as it stood at the start, so a token on each write cannot protect it: the two imports write different zones. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A lock in the book | It needs a timeout, and a paused node would write after it |
| Rewrite every zone, so that the other's lifts fail | It changes up to 50,000 tokens for nothing |
| One import at a time for each provider | One authority could keep ending another's |
| **Start with a command about the set, and have the fence refuse any earlier import's writes** | Chosen. It adds no state. An import that makes no progress for about 10 s must be sent again |

## The new promises, and what judges each

The fourth check's table still holds for the rest.

| Promise | In fault runs | Only in tests |
|---|---|---|
| A re-import leaves no gap, and ends as one file | New: two imports race while queries watch | Admissions that outlive an edition; how files are read |
| A restriction lets in just what it admits | Obstacles | |
| History shows what queries showed, or has no record | New: at any node, on both sides of each step, to the microsecond | Proofs; retention; that no other holding is invented; minutes of a branch that is undone |
| A timeline has every step, or says `unrecorded` | New: against a rival's queries | Flags, handoffs and undone steps |
| Custody lists the flights in the air | New: for a provider's own flights | Rivals' flights, the stream and declarations |
| Logins, and credentials' rights | Only revocation | Everything else |
| Tolls, and mirrors that take their seat's verdicts | Every rule, since queries go to mirrors and a checkpoint would differ. No run exhausted a toll on purpose | Floods |
| An undone change of the charter halts nobody | Twins that change the charter on each side, as in seed 51642 | That the change comes back |
| A successor keeps the survivors' flights | | All of it |
| New pacing and election timeouts cost no right answer | Every rule | |

The changes to `internal/replica` and `internal/rules` since 8dd50aa were read for a wrong answer. The two large renamings were compared by a script that ignores names, and their remaining lines read. The reading of geozone files, the models and most of the mesh's copies were not read.

## Fault runs

Each seed ran once, for 3 minutes, with `peak` at 0.002. Most drew every kind of fault, and up to five in a pass drew only twins, or disks, or membership and boot order, or the network. The second pass has one run of 100 s and one of 4 minutes. "Shared" is 32 cores with three or five pools and other work, and "own" is a machine of 8 cores for each run.

| Seeds | Commit | Machine | Runs | With twins | Faults | Longest stall with a majority, s | Longest wait once one was back, s | Failed |
|---|---|---|---|---|---|---|---|---|
| 61801 to 61810 | 2087db2 | Shared, load 62 to 234 | 10 | 10 | 569 | 17.4 | 12.7 | **61801, 61803, 61805, 61807, 61809** |
| 61821 to 61823 | With the new checks | Shared, 40 to 141 | 3 | 2 | 202 | 0.5 | 10.8 | **61821, 61823** |
| 61831 to 61842 | 6e09e13 | Shared, 38 to 171 | 12 | 10 | 741 | 4.7 | 13.9 | None |
| From 61900 | 5d4dcbc | Own | 15 | 12 | 982 | 4.1 | 11.5 | **61907, 61912, 61913** |
| From 62000 | 77814c3 | Own | 20 | 15 | 1,316 | 6.0 | 11.6 | **62007, 62014** |
| From 62100 | 630f3b4 | Shared, 2 to 83 | 15 | 12 | 1,067 | 1.9 | 7.1 | **62114** |
| From 62200 | 369a16f | Own | 20 | 16 | 1,291 | 9.4 | 11.3 | None |

Five more runs on 5d4dcbc never started, because those machines' outgoing ports overlap the ones that a pool picks. Later runs gave `--port`.

The last pass came after the last fix. It judged 887,617 writes, 496,999 reads, 400,376 queries, 325,435 events, 16,431 queries beside imports, 4,277 timelines and 7,732 answers of history. Its 9.4 s stall began when a seat was killed 0.4 s after two providers had been started again, and its cause was not sought. The three passes before it each found a new defect, so more seeds may well find more.

## Power loss on separate machines

Fifteen nodes of 5d4dcbc ran on a machine each, 30 ms apart between providers, under `peak` at 0.2. Each cut dropped unsynced writes. The checker judged 87,705 writes and 542,859 queries, and found nothing wrong or lost. This ran once, and not on the last build.

| Outage | What happened |
|---|---|
| Power fails everywhere, and a seat's machine stays down for 20 s | The pool waited, and served about a second after that machine started |
| One provider is gone for 15 s, and the other four lose power | They were ready within 4 s of starting, unaided |
| Two providers lose power | The other nine nodes stayed ready |
| Power fails everywhere | All were ready within 3 s of starting |

The scripted outages passed on 5d4dcbc: former seats, rot and clocks in turn; a provider that comes and goes; four power cuts during a retirement; six outages that end unaided; two harmed disks; undone charters; and a successor. An earlier run of the first three failed on the racing imports, before their fix.

## Changes that authors made to tests

Each listed change was read against its commit, and a script listed every assertion that was taken out of a test.

| Change | As strict as before? |
|---|---|
| The end of a move leaves 30 ms later (1f15396) | Yes. The test still fails without its rule |
| Survivors file a certified flight before two providers die (ee79661) | The assertions are the same, but it no longer covers a receipt for a flight that only one survivor saw certified. The manual says that such a receipt may wait |
| The simulated administrator copies the furthest departed log (387af31) | Yes. The manual's old step was unsafe, and changed with it |
| The simulation believes a trail about siblings (a55fbc8) | Looser, as the product now is. The seal has tests of its own |
| A wiped seat's wait is judged after 8 s, and not throughout (7e82b85) | Nearly |
| The restart benchmark runs with one node a provider (c9d8597) | No: it no longer wipes a book. Fault runs do |
| A plain `go test` skips slow tests and draws fewer seeds | Yes in CI, which sets `AIRPACT_FULL` |
| Advice on heights; copies on lossy links; a subject's limit; a slow election; a mirror's own read; queries at a killed provider | Yes, for the new behaviour |
| A power cut during a retirement; a slow seat; a rolling restart; the alarm `clock` | Stricter |

## After the last fix

A login, or a credential that expires, got 401 and not 503 at a cut-off node whose clock was far ahead. 204b73d fixed that. On that build, fifteen more seeds of two minutes (704 faults) and one run on separate machines with real power loss all passed. A quarter of history's answers were "no record", and in seed 63113 all of them were, which nothing fails.

## Left as it is

- A second reader found two changes to the rig looser than they need be. 6485921 excuses a pass's 401 at any later time, even once the pool has healed. 2eebf74 asks history about a hundred moments and not all, only to save time, so a rare wrong answer could pass.
- The checker can still miss a lost write whose plan has the same shape as the one that it replaced, at another time, if a request with no answer follows it.
- `--scale 0.002` is a light load, so these runs say little about promise 11.
