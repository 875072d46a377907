# Moving a day's flights at once

> In force. It was first built in 0e65078e, which was [set aside](work-set-aside.md), and the figures are of that commit until [the second version](#the-second-version).

## The problem

An operator who must wait for weather moves its flights one at a time, and its own flights refuse them. These are the 500 round trips of `airpact bench shift --seed 1`, from one hub of 24 pads in an empty sky, each changed in turn on a simulated pool.

| Refused of 500 | By 20 minutes | By 1 minute |
|---|---|---|
| Earliest first | 329 | 477 |
| Latest first | 0 | 468 |
| One shift | 0 | 0 |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The node sends ordinary changes, latest first | It needs no new command, and the table's first column makes it look right. But a round trip can be ahead of another on the way out and behind it on the way back, and then no order works |
| Park each flight far ahead, and then move it into place | A crash leaves it parked, and a flight that cannot move has lost its old slot |
| One command for the whole set | Everybody waits for it: see the times below |
| Stage the set and then switch, as geozones do | The switch must still judge every flight at once, since rivals go on filing |
| A command moves a few flights together, and the node cuts the set | Chosen |

Flights of one priority do not overlap, so they still do not once all have moved alike. A command therefore need only compare each new plan with what stays. It leaves out its own flights' old plans, notes who would meet whose, and holds back all that are behind a flight that is refused. `TestShiftsAgainstBruteForce` compares that with dropping flights until none meets anything.

The node finds the knots, which are the strongly connected parts of "needs the sky of", and sends them in order without waiting for verdicts. Safety does not depend on that order: a command that overtakes another is refused, and sent again. In the same 500 flights:

| Shift | 10 s | 30 s | 1 min | 2 min | 5 to 20 min |
|---|---|---|---|---|---|
| Flights in the largest command | 32 | 32 | 60 | 105 | 32 |

## What a step costs

`BenchmarkShift` in the index, with plans of 32 volumes, on four cores of a machine at a load average of 55 to 75. Times are in ms. Preparing runs while the entry is being replicated, and applying holds up the log.

| Flights in one command | Preparing | Applying |
|---|---|---|
| 32 | 1.6 | 1.0 |
| 128 | 10.6 | 7.0 |
| 512 | 42 | 47 |
| 2,048 | 190 | 61 |

The limit was first 2,048, priced by volumes alone. That was a wrong guess by several times, and an operator could have drawn such a knot on purpose. It became 512, and each search past the first 32 is paid from the provider's rare account.

That was still too many. The toll does stop a provider from repeating such commands without a break, but it left one long pause in each second. These are means of 20 commands in the benchmark's lanes, at load averages of 50 to 130.

| Flights, and volumes of each | Applying, ms | The rare account refills in, ms | Share of the ordered step |
|---|---|---|---|
| 512 of 70, the most that was allowed | 97 and 117, in two runs | 1,070 | 9 to 11% |
| 44 of 1,000 | 38 and 58 | 502 | 8 to 12% |
| 192 of 60, the most that is allowed now | 20 | 333 | 6% |
| 14 of 1,000 | 2 | 132 | 2% |

Changing the same number of flights one by one, with none in another's way, took 13 ms to apply. A profile puts 94% of the large command's time in searches that are caught up or made again at its turn. The limit is now 192, which still holds the knots above. Making those searches cheaper was not tried.

## Never twice

The set must be fixed once, or a repeat by area would choose a moved flight again. So the book keeps each flight's token as it was chosen, and commands name those. Two more things were needed.

- A repeat must know which flights its first try moved, also if the book has since been restored from a backup. Each moved entry has the shift's mark.
- A slow first try must not move a flight after a repeat has said that it stays. The fence on each flight does not ensure that, since the slow try takes a fresh basis for each command. So each try first gets a verdict on the shift's own id, and its commands hold only until the next such verdict. That costs a round of the pool, which also serves as the barrier for choosing the set.

A shift keeps the flight's fingerprint, and adds to its delay. So it writes no draft for any flight, and the details and the route stay with it through any crash.

## What a shift must not assume

- **That a plan is whole.** One that conflicts only in the past is granted without that part. Moved later, it had no take-off, and its mission sent the drone to a pad that another flight held. The provider could notice that only for a route, so the entry records it, and the index refuses to move it.
- **That its answer stays true.** The saved answer of a `majority` shift said `done` after the pool had undone it. A repeat now compares such an answer with its flights.
- **That a repeat may be refused.** A first try's own moves could use up the operator's daily limit, and its repeat then got 403 with half a day moved. Only a first try is refused now.

One mark cannot show that a flight was moved by the shift before last. That matters only if a restore has lost the record too. These rules for it were weighed, and none was built.

| Rule | Why not |
|---|---|
| After a restore, refuse each shift that has no record | A new shift has none either |
| Keep each flight that another shift moved before the restore | It refuses a true weather hold for all flights that were held once before, even if the restore lost nothing |
| Keep each flight whose mark the book does not know | Those flights could then only be changed one at a time, which may be impossible. If a repeat made its mark known again, the shift before it could still move them twice |
| Refuse a request whose first try is older than the restore | A restore replaces credentials, so the repeat is a new request with the old id |

Nor does the second or third stop a repeat from taking flights that were filed or changed since. A whole fix needs the ids of shifts to outlive the book, as they would in the index.

So a shift now takes a deed in the index, to an id made from its name and its request. Deeds were there already, for raw ids, so no encoding changed. A try that finds the deed but no record moves nothing. It looks for the deed first: a record is saved before any command, so a sibling's try that is under way cannot pass for a lost one. The first version left no deed if the set was empty, and a repeat of that would have cancelled all that was filed since.

Shifts share a provider's 65,536 deeds with its raw and standard ids, and each can push the other out. A repeat that comes after both a restore and that many ids still chooses again. A queue of their own would have changed the snapshot.

They have since been given that queue, in pool version 6, since a provider's share of the peak can use 65,536 standard ids in minutes. What is left takes a restore and 65,536 later shifts (`AShiftIsForgottenAfterTooManyOthers`). No bounded memory ends that: a shift that both the book and the index have forgotten is the same request as a new one. Refusing new shifts while the oldest deed is young would let one operator's flood stop everybody's weather hold.

## The result

`airpact bench shift --scale 0.05 --nodes 1 --round-trip 30ms --duration 30s --seed 1`, once, on a machine at a load average of 32. The run is void, since its generator was 3.4 ms late at p99. The three shifts of 500 flights took 329, 330 and 320 ms, and other clearances had a p99 of 63 ms. The pace of 2,500 flights a second accounts for 187 ms of that, and two rounds of the pool for 100. Other paces were not tried.

## What others wait for

All of the above had steps of 32 flights. At the full peak, on 32 quiet cores at 3643cc8d, `airpact bench shift --round-trip 30ms --duration 20s` had a clearance p99 of 108, 84 and 59 ms for seeds 8501 to 8503. `bench peak` had 66, 58 and 58.

Two runs with a node for each provider, on a busy machine, traced each command. One also took CPU profiles of the second of each shift, and of a second without one.

| Guess | Found |
|---|---|
| The leader holds the provider's lane back | No batch was held for over 2 ms during a shift. One of 32 flights is priced at about 1 ms, and comes every 13 |
| A large knot is searched for at its turn | In the trace that was read, the largest command had 35 flights, and no search went over its free work |
| Tolls refuse commands | None was refused there |
| Choosing the set, and the book | They took 9 to 56 ms, in the shift's own request |
| Judging | A whole shift costs each node about 22 ms to prepare, and 14 in the ordered step. Of those, 11 go on comparing new plans with those that have arrived since they were prepared. These come from 22, 14 and 11 samples |

Commands do not wait for each other's verdicts, so those arrivals include the shift's own last commands, from the same hub. They cannot overlap, but may not be passed over: a search that is caught up must have spent what a fresh one would (`budget.go`). So the steps were made shorter, at the same pace.

These runs took turns on 32 cores that ran nothing else, with the command and seeds above. Times are in ms. The first run of 32 is void, since its generator was 2.2 ms late.

| Flights in a step | 32 | 8 |
|---|---|---|
| Plans' p99 in the second of the first shift | 73, 75, 60 | 77, 57, 58 |
| The same for the second shift | 99, 70, 62 | 59, 58, 58 |
| Queries' p99 in the second of the first shift | 55, 57, 46 | 59, 42, 41 |
| The same for the second shift | 70, 54, 46 | 44, 44, 43 |
| A shift takes | 341 to 360 | 336 to 373 |
| Clearance p99 of the whole run | 73, 77, 59 | 62, 96, 59 |

Both moved the same numbers of flights. With steps of 8, five of the six seconds look like any other, so 8 was kept. Three runs are few, and the whole run's p99 shows no gain. Stalls in seconds that have no shift weigh more: the run with 96 had 94 and 181 in seconds 10 and 11, and the one with 77 had 132 in second 0. Their cause was not found. The median rises by about 1 ms in second 10 of every run, so some of it is periodic work.

At 18d62ba, on seeds 8801 to 8803, `bench shift` had a clearance p99 of 60, 74 and 91 ms, and `bench peak` beside it 61, 57 and 58. So shorter steps did not meet the target. Of the six runs of each in this series and the first, four with a shift had a longest ordinary wait of 164 to 173 ms, and none without had one over 105. That stall belongs to this scenario, although the seconds above put it outside the shifts themselves. Its cause is not known.

## The second version

A provider's engineer tried the first version, and found six faults. Each is now a rule with a test.

| What was seen | The rule |
|---|---|
| One crossing flight left 41 of 400 in the squall | The caller chooses: a blocked flight takes a later slot, or is cancelled |
| There was no way to see that beforehand | A dry run, from the node's own copy |
| A flight that was five minutes late moved by two, and was still in the past | No shift leaves a start in the past, in either direction |
| A second run of the same command printed "Flights moved: 1" | A saved answer says `repeated` |
| The provider's credential moved nothing, with no error | It must say whose flights it means |
| No stream told of a shift, and an activation with no token succeeded 21 minutes early | A shifted flight is news until it takes off, and the index refuses to activate it without its token |

**Which flights yield.** Of those 41, one was blocked by the rival, and 40 by the one ahead of them. Three rules were weighed, and the last was built.

| Rule | Why not |
|---|---|
| Every kept flight yields | It would cancel 41 flights where one is enough |
| The whole kept set tries a longer shift, step by step | It meets the flights that have already moved, so the set ends up behind them all, after a round of the pool for each step |
| Only the head of each queue yields, and the rest try again | Chosen. A head that finds no slot makes the next flight a head, so a queue of n could take n rounds. After three passes, all that is left yields |

A flight that looks for a slot goes in a command of its own, with the window of an ordinary change. Flights of one command may ignore each other's old plans only because all move by the same time. The node could have picked the slots from its own copy, but flights that are sent together would pick the same one.

**A flag, or a field.** `shifted` could have been a flag, as `undone` is. But the TypeScript package has a closed list of reasons, and programs treat every flag as a conflict to be flown round. A field breaks neither. An old program that ignores it gets 428 at take-off, which is the safe way to fail.

**Plans that lack their past.** The first version marked a plan that had been cut. An entry from before the gate has no such mark, and would pass for whole. So the mark is now the other way round, and an unmarked plan moves only until it begins.

**Ground stops are in the book.** They are one provider's rule for its own operators, so the index has no need of them. An activation already waits for the book, to check its credential, so a stop costs it no round. The other design was a restriction that binds only its publisher's flights. That would have told rivals of the provider's weather, and flagged every drone in the air.

**What a second tester found.** A stop let a late drone take off inside it, since the volume over its pad was in the past. Such a drone now counts as being on its pad, as it does for a restriction. The first mend failed its own test in 109 of 320 runs. It dated the pad by the pool's time, which trails, so a stop that began "now" was missed for a moment. The pad is now compared with a stop from 2 s before its start. The tester also found that `outranks` was taken before the lower flights had moved.

**Left out.** The console shifts an operator's own flights, but has no control for a provider's hold or a ground stop. A stop does not hold F3548 intents, whose USSs clear their own take-offs.
