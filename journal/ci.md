# CI that fails only for a reason, and says which

## The problem

CI refused finished work twice running. Once the disk was full. The second time the last lines showed only fuzzing that had passed, because each stage wrote to one stream, and the failure had come minutes earlier. Twenty property tests also drew fresh seeds, and one of them failed one run in 25, on a real bug in the feed.

What is left of that second run's output shows a test of the provider that got 503 under the race detector. One such test failed 6 of 600 runs, for a real fault: see [three-times.md](three-times.md#a-flaky-test-that-was-right). That it was the same test is a guess.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to name failures | Each job has a log, and 30 lines of awk read `go test`'s plain output | `go test -json` with gotestsum is sturdier, but jobs that are no Go tests need the plain way anyway |
| How to fix rapid's seed | Importing `effort` sets it, and a test demands that import | A variable in CI alone would leave the README's command to luck |
| How a found seed joins the rest | Rapid's own files of failures, and one file for each test that uses `effort.EachSeed` | A list in the source needs a person to copy the number |
| Fuzzing | It moved to `.ci/run search`. Saved inputs still run as tests | Fuzzing in the gate is fresh luck in every run |
| Keeping real clocks from starving | Simulations and models run in the kernel's idle class from the start | Giving pools a round of their own left most cores idle for minutes |
| The provider under the race detector | One process for each test, on one thread each | One process on one thread took 550 s |

Sleeps that stood for a condition became waits in two tests, and one was needless. Most that remain either pace a load or let time pass to show that nothing happens. A few in fault tests set when a fault strikes, and were left alone.

## Times

On 32 cores, from an empty build cache, a clean clone passed in 20 min 55 s. The long simulation alone is about 170 processor-minutes, and ended after 14 min 17 s. The aim of 15 minutes was missed. For the last six minutes the simulation's run under the race detector was nearly alone, since it came last in its lane. It now has a lane of its own. The next run took 20 min 23 s, but other tests ran beside it, so the gain is not measured.

## What went wrong

- Two fault runs lost history in the same second, on a machine that other work was loading, half a minute after the builds had ended. We blamed the cache's write-back, and the builds are now synced before any pool starts. That guess was at best incomplete, since one of them failed again. The fault was in [how history finds a stall](three-times.md#history).
- A test that panicked left two browsers running. Each job's process group is now ended with it.
- Deleting old files from a build cache that was in use made builds fail with a missing file. CI empties the cache only before it starts, and only if it is large.

## Four tests that failed by luck, and one that did not

Running every job on a machine that was already full found these sooner than quiet runs had.

| Test | Cause | Change |
|---|---|---|
| The mesh's copies | At 2% loss the spares stalled too, so copies rested for longer each time. It failed one run of four | The test holds up the main connection itself. 400 runs of 400 passed, with the race detector on three cores |
| An import whose caller is revoked | The test released a command before the log held it, in 31 runs of 486 | It waits for that. None of 503 failed |
| A long custody stream | The revocation could end the stream before it was whole, as it should | The test revokes once it has read all |
| Idle connections and the logs' files | Inferred from one failure: a busy node accepted peers' sockets faster than it closed those that it had evicted | The node waits for the close |
| Twins while seats move | A real crash. A seat that a peer had called by its present id copied its answer without end | It makes no copy under the same id |

The long simulation no longer ended within 28 minutes on that full machine, so a job now has an hour. The witnesses' long models take over ten minutes, and no job runs them.

## A readiness that was asked for once

`TestCommandsAndRenewalsUnderAPrivateAuthority` failed once, at a load of about 100 on 32 cores. A mirror's `/readyz` gave 503, a second after it had been ready. The test kept no reason, and its nodes were killed before they logged one.

By hand, pausing the seat of such a pool for 150 ms gave the same answer on 89deb96: "this node is not ready: a leader". Pauses of 50 and 100 ms did not. That a starved seat caused the failure is an inference. The answer is then true, so the test was wrong to demand readiness at one instant. It now waits for it, and still fails at once on any other status.

## History that a fault run missed, on a full machine

`airpact chaos --seed 11 --duration 1m --scale 0.002` said "history lost" once, at 64220e61, at a load of about 300 on 32 cores. No answer was wrong.

The page that we read lacked 3.9 s. In that time a paused provider had just resumed, and the leader gave up the lead, since seats that it heard acknowledged nothing. Queries waited 2.1 s. So the log did stall, and this is the known issue of [a stall that a write waited out](../docs/known-issues.md).

The run excuses only 2 s between two answered probes, and it saw no such gap. An answer can come well after its commit, which would explain that. The run was left as strict as it was, so it can fail like this on a starved machine until that issue is fixed.

## An alert that a filing no longer raises

`TestAlertsOfABadDisk` failed one run of four. It hangs a disk under filings, and demands `AirpactErrors`, which counts 504s. Since [a flight's name is saved first](name-before-commit.md), such a filing waits for the book, is never proposed, and rightly gets 503. It got 504 only if the disk hung between its two writes. The test now makes raw commits, which go straight to the log, and demands the same four alerts.

## An alert that was counted between two scrapes

`TestAlertsOfAStandardUSS` failed once in CI. It scraped a node, caused a refused notification, waited 1 s and scraped again. A 401 is now tried three times, 500 ms apart, so it is counted just as that second ends. A count that came while `promtool` ran was in no interval, 50 times running. Every test of an alert now begins an interval with the scrape that ended the last, as Prometheus does, so no count can be missed.

## A flipped bit that did no damage

`TestABadBitInEveryLogOfEveryNodeLosesNothing` failed once, since one mirror never said that it had been repaired. Nothing was lost. A mirror syncs only as it enters a term, and the segment's spare keeps a copy of that sync. In 2 of 14 runs on a busy machine, that copy covered the place where the test flips this mirror's bit. The log then opens whole from its own copy, with no alarm. Aiming the flip there gave the same failure at will. The test now moves its flip past the copy, and demands the same repair. Finding the copy by its bytes still failed 3 runs of about 60, as when its last sector was short, so the test reads where it ends.

## Slots, a quicker run, and times that stay

Several failures above came from a starved machine. `-parallel` bounds one job, but up to six jobs ran pools at once, and their limits came to over 30 tests on 32 cores. Each test that runs processes now locks one of `cores/2` files that all jobs share. It does so before its first deadline starts, so a wait for a slot uses up no patience. Two lanes for all such jobs, as in 0e65078e, would also bound the load, but they leave cores idle while a lane runs one long test.

The quick run took the whole of `go test ./...`, whatever had changed. `.ci/changed` now asks `go list` which tests are built from the changed files. It adds the tests that read the manual, and e2e, which builds the program and so imports little of it. CI itself picks nothing: it runs every check and seed.

No table of times had been kept, so nobody could say which lane was the longest. Each run's now stays in `.ci/times`.

The first run with slots took 27 min 44 s from an empty cache, with other pools beside it at first. The long simulation ended last, at 26 minutes, and the provider's tests under the race detector beside it. Every job with real pools had ended by 17 minutes, so the slots are not what makes a run long.

That run failed one test. `TestAnOutsidersQuestionsAreRationed` replaced a limiter under a running mesh, which the race detector reported. The product never replaces it. The test now sets the limiter's rate, under that limiter's own lock.

## A pause that had not yet taken effect

`TestABackupFromStoppedFoldersKeepsAnUnansweredWriteApart` pauses two nodes, and demands that the leader's next write get 504. It failed once in CI, and in 3 of 64 runs at a load of about 80. There were two causes, and both were in its set-up.

In two of those runs the write succeeded. A stop signal is sent at once, but a busy process's threads run on for a moment, and acknowledged the write. The test now waits until the kernel says that each node has stopped, and that did not recur in 64 runs. Other tests that pause a node do not wait so.

In the third, and in one of those 64, the write got 503. The leader was waiting before it proposed anything, and lost its majority meanwhile. Which wait that was has not been traced. That answer is true, but leaves no stored write to back up. The test then starts again with a new pool, and fails if three tries end so. It still passes only after a 504.

That mend itself failed CI, on every run. The race job passes `-short`, under which a test with real processes skips, and `effort.Undisturbed` took any skip for a stall. The mend had been run 64 times, but never with that job's flags. Now only `effort.Stalled` asks for another try.

## A command that was released before it was held

`TestKnownIssueALeaderReadsARivalsRequestAndTakesItsSkyFirst` got 504 in place of 409, once, on a loaded machine. Its hook hands the test a command, and only then returns "hold". The test could release all held commands in between, and that one was then held for good. A busy loop in the hook made it fail 3 runs of 3. The test now waits until every goroutine is blocked, and passed 3 of 3 with the loop.

## One queue for the one-thread race tests

By v0.6.0 a run took 39 minutes. The 788 simulated tests of the provider, the bridge and the two APIs ran under the race detector, one package after another, at idle priority. We timed each on a busy machine of 32 cores.

| Measure | Processor-seconds |
|---|---|
| All 788 | 3,258 |
| The five slowest | 456, 361, 150, 149 and 114 |
| The slowest of each package, added up | about 1,180 |

So the work is under two minutes of the whole machine, but the packages' slowest tests in a row are 20 minutes of one processor. And in the idle class each shared its processor with the simulation's 32 threads and those of its race run.

Now one queue takes all of them. The five slowest start first, at a low but ordinary priority, so the job should take about as long as its slowest test. The linter and the builds of earlier releases run at ordinary priority beside the main build, before any pool starts. The linter used to wait for idle processors at the head of a lane with real pools behind it.

| Not chosen | Why |
|---|---|
| A process for each seed of the slowest test | It demands a coverage that it adds up over its seeds, and eight minutes fit beside the real pools anyway |
| More lanes of real pools at once | Tests on the real clock have failed mostly on starved machines |
| Skipping a seeded job whose program has passed before | A rehearsal would then no longer be the run that CI makes |
| A cheaper `world.leader` in the simulation | It is 15% of a profile of 100 seeds, which is under a minute of the machine. And `Status` prunes the core's tallies, so calling it less might move every seed onto another path |

## A quick run tries each changed test hard

Two submissions were refused for one test each. One had never run with `-short`, and the other failed mostly on a busy machine. So `.ci/run quick` now finds each test whose text has changed, and runs it with the flags of the plain and the race jobs. It then repeats it 30 times, or for a minute, beside a busy loop on every core. A change to a helper alone is not noticed.

## A power cut before the load was set up

`TestChaosWithAPowerCutDuringARetirement` failed once at a load of about 200, with "subscribe at corvid: connection refused". Its script began 4 s after the fault run had, and on that machine the run was still subscribing when the power was cut. The script now also waits until the run says that it is set up.

## A deadline that the build used up

The first thing that the quick run's repeats found was `TestBenchNeighboursFailNobody`, which failed with "context deadline exceeded" and no output, after 194 s. It made its deadline and then asked for the program, whose build took longer than that on a starved machine. Ten other calls have their arguments in the same order, so the deadline now starts after the build.

## The first run with one queue

It took 42 minutes from an empty cache, so the aim of 25 was missed. The linter ended at 3 minutes, the builds at 5, and the last job with real pools at 22. The plain race job ended at 29. What is left is processor time. At 37 minutes the simulation had used 309 processor-minutes, and its run under the race detector 205, on a machine whose every thread was busy. They ended at 40 and 41 minutes. So the queue was not the longest lane, and the next step is [a cheaper simulation](simulation-cost.md), above all under the detector.

## Fault runs on a crowded machine

CI refused b2356c98 for two fault runs, which failed 50 s and 140 s into the round that they shared with eight other lanes. No answer was wrong. Both failed on answers that took 5.2 to 6 s, against the limit of 5, and in both the run's own process, which only sends, was held up for 1.1 and 1.3 s. A node gives up on a call after 4 s, so a machine that stands still for over a second breaks the limit whatever the node does. That machine was slower than ours: its build took 7.5 minutes against 4.5.

In those first minutes the round linked some hundred test programs, built the installed program from an empty cache, and started ten pools, beside about a hundred busy threads of the idle class. We had trusted that class to starve nobody. It only orders threads within the guest, and does nothing about the host's time, fresh pages or the disk. Which of those held the process up is not known, since that machine is gone.

The limit, seeds and loads are unchanged. The fault runs now have a round to themselves, as their page asks of anybody who runs them, and the simulation starts after it. To keep that round short, three of the scripted runs go at once, where they took 14 minutes in a row.

The first run in that order took 36 minutes, with [the cheaper simulation](simulation-cost.md) and a partly warm cache. The fault runs ended at 10 minutes, the last job with real pools at 24, and the simulation at 35. We did not take the detector off the replication core in the simulation's race run. That would save about two minutes, and narrow a check.
