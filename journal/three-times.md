# Any clock may start protection, but only stopwatches or four clocks end it

This replaces the rule for leaps in [what time it is](what-time-it-is.md), and the dating in [history that is true](history-that-is-true.md). `internal/rules/index/readings.go` and `dating.go` have the rules, and `editions_clock3.go` the old ones.

## The problem

Five known issues had the same excuse: another run gives the same log. Three clocks that came back fast ended reservations, since that is the log of an outage. Two that came back slow made punctual drones nonconforming, since that is the log of three fast ones. Both excuses were true, and neither mattered. The two runs need different answers only while one time both frees sky and judges drones.

A script showed the cost with no wrong clock at all. Three providers were slow to replay after 65 s down, and the index waited for their readings before it moved any time. So the other two judged true reports by a present that was 65 s old.

## The rule

| Time | Is | May be wrong |
|---|---|---|
| Earliest | What two stopwatches have measured, or a quorum of clocks reads | Only too early |
| Pool time | The earliest, as far as a majority's clocks have reached it | Only too early |
| Run time | What the earliest gains, at most 2 s for one reading | Only in its pace |
| The present | The middle recent clock, less any step ahead that its stopwatch did not measure, and no earlier than the earliest | Either way, and it comes back |
| The latest possible | The latest clock that no majority contradicts | Only too late, unless a majority are slow |

Objections, disputed leaps and asking twice for a leap are gone. The watch for jumps no longer bears on pool time. One idea is new. A provider's readings *break* when it restarts, pauses or jumps, and a reading is out of date once two others have broken since. That tells a reading from before an outage, which nothing else in the log does.

## The model

`time_model_test.go` has the rule again in about 60 lines. `time_schedules_test.go` runs it, and the real index, through pools of 1, 2, 3, 5 and 25. Schedules have outages, machines that sleep, clocks that are fast, slow, stopped or changing, late readings and one liar. The design was worked out on paper, and the model and the index's code were then written together, so the model's finds were mended in both.

It broke one draft. That took a leap at once if every provider's last reading agreed, as the old rule did. Readings from different sides of two short runs then made up such a set: 341 of 20,000 schedules freed sky early, 339 of them in pools of two. Without that shortcut none did.

Each planted mistake fails, in so many of 5,000 schedules:

| Mistake | Fails |
|---|---|
| A majority's clocks are enough for a leap | 493 |
| A leap needs all providers but one. That was the first plan, and a pool of 25 would seldom catch up | 6 |
| The present is the middle clock and no more. That was the first plan too, and three slow clocks would stop handoffs | 2,987 |
| A clock that is set ahead under a running node moves the present | 132 |
| The present never goes back | 41 |
| Breaks are ignored | 937 |
| One provider's break outdates the others' readings | 142 |
| The first provider back may make a quorum with old readings | 113 |
| Fewer than a majority can lower the latest time | 163 |
| One stopwatch is believed | 1,419 |
| A count starts at its reading's turn in the log | 855 |
| Run time gains a whole leap | 4,996 |

One promise had to be narrowed. One right clock protects sky at once only if two providers show the outage. A machine that slept with its clock stopped shows nothing, and the old readings then stand for their usual second or so.

## A wrong guess

The first build deleted the watch for jumps altogether, since a present that is too late frees nothing. But two clocks that jump while two providers are down are within the budget, and would then pass custody early, ring every alarm and refuse credentials. So each reading now loses its steps ahead before it counts for the present.

Fault runs with wrong clocks prompted that, by calling punctual drones off nominal. They were no evidence for it: they did so afterwards too, and with no wrong clock at all. The reports in question were from one to five seconds old, and followed a provider's restart.

A present that had been ahead left two things behind. A standard intent that it had made overdue never got its hazard when it truly was, and a tracker's timers skipped legs. Both are now reset when the present goes back.

## Options that fell to argument

| Idea | Why not |
|---|---|
| Run time is the second-fastest stopwatch itself | Two providers that outlive an outage measure all of it, so lifetimes would end just as drones can report again |
| A second count for each stopwatch, for run time | It needs a second field in each reading. Cutting the earliest time's steps to 2 s does the same |
| Add run time's gains to pool time | A leap and a stopwatch can both cover one stall, which is then counted twice |
| Of an even number of clocks, take the later middle one | Two fast clocks would move the present whenever one provider is down. Two slow ones hold it back only after an outage |
| Take the present from readings since the last breaks | Two fast providers that restart together would be most of those, for a moment |
| Outdate all readings at a break, for every purpose | If every provider's readings came over 2 s apart, time would stop |

## History

[Settled changes](settled-changes.md) replaces this rule for stalls from pool version 5.

The first plan was to find a stall as a gap between readings. There is none: readings wait in the same queue as the write, and are dated all through the stall. But each says what its node had heard. So the index keeps the oldest change that no majority has heard, and once that is 2.5 s old the page is cut short at it. That is 2 s and the 250 ms on each side, so that a shorter stall, which fault runs do not excuse, keeps its history. Pages and proofs have the same format as before.

At first a change counted as heard only once a majority said so. Two fault runs on a starved machine then lost the last seconds before an outage, both on a bare majority, where that means the slowest provider. One of any two is honest, so two now do. A test with one slow provider of three shows the gain. That was not enough: `TestChaosUnderLastingFaults` failed again on a quiet machine. With a bare majority and the link between its two followers cut, only the leader learns what is committed. It goes on clearing flights for about 2 s, and history was cut short at the link's failure. So one provider's word now does. The price is that a liar can hide a stall, and have a write that waited it out dated at its start, as 280435f did with no liar. The cause is inferred from the nodes' messages, since the logs had been compacted.

`TestChaos` then failed once more, on a demand that the rule cannot meet. Only the leader's provider could apply the log for 6 s. The others sent no readings, so pool time stood still, and after 3 s the leader cleared flights again. The run took any clearance to mean that history must know that time. For a while it excused a spell in which one provider alone cleared flights (c8edac7a). The excuse is gone, since a seat now sends readings for as long as its leader may be serving. It stops when the leader does, because time that ran on while no drone could report would mark them all, with none of the grace that follows an outage. Letting such seats apply the log too was rejected: they would have only the leader's word that a majority holds an entry.

While clocks disagree, changes are dated by the present, and the page stays open. If the others come round, it is kept.

A seeded test of the real index found a hole: a period of doubt could end on a reading that had itself waited in a stall. Now no period ends while a change waits, unless the reading shows the log moving.

## What it costs

- After an outage with three providers back, or two slow clocks, old reservations keep their quota, and `clock` is up.
- If most running providers restart with fast clocks, the present goes with them, where objections held it. Nothing is freed, but custody passes early and credentials that can expire get 503, until the clocks are corrected.
- If most running machines sleep, or their clocks go slow after a quorum has borne them out and are later corrected by a step, the present stays behind until four providers agree or those nodes restart. Reports and clearances go by the latest possible time meanwhile.
- A busy pool nearly always has a change waiting when it stalls, so it has no history of that stall, anywhere. Marking only the holdings in doubt would need a new format of page.
- A node that has just started still waits for a majority's readings. No rule in the index can spare it, since before them the log is that of a pool which never stopped. So `attempts/present.go` is no simpler.

## Runs that nobody can tell apart

| One run | The other | So |
|---|---|---|
| Four clocks go a year ahead, and the fifth provider is down | The pool was off for a year | Reservations end. Plans that are filed meanwhile have their owners' times, and nothing says whose clock made those |
| Three clocks stand still through an outage of two minutes | The pool restarts at once, and two clocks go two minutes ahead | The three may clear a flight onto an overdue drone. Otherwise two clocks could stop every clearance near a drone |
| Three providers run with no time daemons, and their machines are paused for an hour. Their clocks are then corrected | Those three clocks are set an hour ahead | The present stays behind. Otherwise three wrong clocks, which are within the budget, would pass custody early and make drones overdue |
| A stall begins just as a page ends | The log goes on | That page shows the waiting write for its last quarter of a second. To know, it would have to stay open after its end |

The first three are `TestKnownIssueFourClocksThatAreWrongAlikeEndReservations`, `TestKnownIssueThreeClocksThatStoodStillHideAnOutage` and `TestKnownIssueThreeMachinesThatSleepLeaveThePresentBehind`.

## What a second reader broke

Someone who had not written the rule ran pools of 1, 2, 3 and 5 as real processes. In each run a drone at every running provider reported each second, and every provider filed a flight each 0.7 s. Meanwhile clocks jumped, restarted fast or stood still, and providers were killed, paused and upgraded from 280435f. Probes tried a stray drone's place, an overdue intent and two credentials. In the runs that asked history for every second, it never proved a flight over a second before it was sent, nor left out one that was answered over a second earlier. No reservation ended early within the budget.

Five things were wrong. The first three came of one mistake: a guess that frees nothing was taken to be harmless.

| Run | What happened | Now |
|---|---|---|
| Two of three, or three of five, restart an hour fast | The fast nodes refused every true report as too old, so a drone that left its plan got no place there. The other nodes called punctual drones nonconforming | Both go by the soonest possible time |
| The same | A stray's hazard lay an hour ahead, so the booking beside it was not flagged. A good credential got 401 | A hazard starts at the soonest possible time. The credential gets 503 |
| Two of three stand still through an outage | A credential that had expired worked at all three nodes, as in 280435f | It expires by the latest possible time |
| Those two are then corrected | Their steps did not count, so the present stayed behind although every clock was right. This is how NTP treats a machine with no clock of its own | A step is held against a clock only once a quorum has borne that clock out |
| The present goes a year ahead and comes back. This one was found by reading | A cancelled flight's hazard, or a declared one, had been lengthened to the false present, and stayed for the year | Lengthening a hazard dates it, so it is shortened again |

The *soonest possible time* mirrors the latest: the slowest recent clock, kept between the earliest time and the present. The first try took it from current readings only. Three providers that restarted fast were then all of those for a moment, and a drone became overdue.

| Choice | Its cost | The alternative |
|---|---|---|
| A drone is overdue by the soonest possible time | With a slow clock and no quorum after an outage, a silent drone's hazard waits for its minute of silence. Its place blocks meanwhile | By the present, two fast clocks put a hazard round every drone |
| A standard intent is still overdue by the present | A false present gives it a hazard, which is taken back | It has no place, so its hazard is all that flags an earlier booking |
| Credentials expire by the latest possible time | With three providers up, one fast clock gets them 503 | Asking for two clocks lets two slow ones keep them alive |
| A step counts at a clock that no quorum has borne out | After a cold start with three up, two clocks that jump move the present | The two runs have one log, and a correction is the likelier |

The schedules' promise that jumps never put the present ahead is now about clocks that a quorum had borne out. In return, the present must be right once most of the other clocks are corrected. These choices were weighed by argument, and only the first column was built.

## Tests that changed

Tests that jump every clock now read them twice. The index's `tick` also adds the jump to run time, since it stands for a pool that ran. Two tests demanded that wrong clocks never put the present ahead, and now demand that of the earliest time. The one with two wrong clocks still demands it of the present, once the readings have settled and unless most running clocks are fast. The test of an incident waits for readings before it skips time. For a step that has `at_latest`, fault runs ask history just before its `at` and at its `at_latest`, since either version may be right in between. The amendment that let a disputed leap be taken has no use, and its test is gone.

The script with the slow replay fills its log with position reports. It passed while every report was a write. Most now write nothing, and it ran for ten minutes without a verdict, so it needs other traffic.

## A flaky test that was right

`TestADroneWhosePlanEndedWhileThePoolStalledKeepsItsSky` got 503 in place of 409 in 6 of 600 runs, at a node that had restarted with a fast clock. Such a node believes the index once twelve samples have seen the log move. The sampler read the log's position twice, and lost any move that fell between the two. And since readings come as often as samples, two could fall in one sample and none in the next. Either way the wait outlasted the request. It now reads the position once, and one still sample is no stall. Its failing case then passed 4,000 runs. The two changes were not tried apart.

A fault run with wrong clocks also reported lost history, as 409 `too_recent`. That was the run's mistake. Beside two clocks that were a day fast, a timeline truly gave an `at_latest` of the next day, and the run demanded history of that moment. Its message showed only the time of day, which hid that.

A timeline could answer 500 just after an outage. A node that has just started takes the latest possible time to be for ever, and a step that it applied then kept that as its `at_latest`, which JSON cannot carry. Until the log narrows it, such a step now shows the latest time that any clock read.
