# Sky is freed by the earliest time, and protected by the latest

[Three times](three-times.md) replaces the rule for leaps that this page describes.

Pool time is a lower bound, which is right for freeing sky. v0.4.0 also dated hazards, ends and expiries by it, let old readings join new ones, and forgot an objection as soon as its seat fell silent. Eleven bugs came of that. `internal/rules/index/readings.go` and `internal/provider/attempts/present.go` have the rules.

## The rules

1. **A leap is asked for twice.** No round passes while the pool is stopped, so nothing in the log shows that a reading is from before the stop. A move of over 2 s therefore needs a majority of readings that came after the one that called for it. If all providers agree, it is taken at once.
2. **An objection stands until it is outvoted.** A provider objects by reading an earlier time, or by showing on its own stopwatch that its clock jumped. After two objections, a silent provider counts against the leap.
3. **One count for each stopwatch, which is a true lower bound.** Each reading says which present its node had heard. The count is that, plus what the stopwatch has measured since. The present follows the second-highest count, and is never set back to pool time.
4. **A clearance allows for the latest time:** its node's own clock, and any time that two clocks read and no majority contradicts. If that is too far ahead to ring an alarm by, the command waits, but only if a drone is near its plan.
5. **No write is proposed until the pool has heard the time.** The wait is in the one loop that every write takes. Credentials expire by the latest time, and get 503 while that is in doubt.

## What was tried on paper, and failed

| Idea | Why not |
|---|---|
| A restarted stopwatch discards everyone's readings | A liar restarts with every reading, and stops pool time |
| Take the lower of two rounds' times | It leaves pool time a round behind for ever |
| A disputed leap is any that two fresh readings are below | After an ordinary stop, two absent providers' last readings still look fresh. The pool would never resume with two down. Only readings that came after the call may object |
| One jumped clock is an objection enough | One wrong clock, or a liar, then holds a pool of three or four after a stop |
| Remember a provider's jump across its restarts | Two fast clocks and a power cut then hold pool time even after they are corrected |
| Keep v0.4.0's count, but stop resetting it while pool time trails | It starts a count at the reading's turn in the log, so a reading that waited through a cut is credited with the wait. With the second-highest count, that and one liar move the present by the length of the cut. Hence `Heard` |
| Let the present be the second-highest clock | Two clocks that are wrong from boot would make every drone nonconforming, for good. `latest` does that job, and changes nothing lasting |
| Dock every stopwatch for drift | With two slow clocks, pool time would lose 17 s a day. A count is docked only while it is ahead of a majority's clocks |
| A reading below pool time is plainly slow, so ignore its objection | A right reading that waited in a queue looks the same |

Two wrong guesses showed in the tests. A node with a slow clock waited for the present to gain before it would write, so a pool whose time had run ahead could never take the amendment that sets it back. And the estimate took the node's clock on a goroutine, which raced with the first request.

## What it costs

- The first write after a stop waits for about two rounds of readings.
- If the clocks of the only three running providers really do jump, as when machines sleep, pool time stays behind until a fourth is back or an amendment says so. Sky is freed late meanwhile.
- A node whose clock is over 5 s fast clears no plan near a drone that would be overdue by that clock. Its siblings and rivals are not affected.
- While slow clocks hold pool time back, the present loses 0.7 s an hour.

## What is left

Three providers that restart with clocks wrong by the same amount, while the other two are down, send exactly the log of a pool that was switched off for that long. No rule can tell them apart, and a pool must resume with two providers down. `TestKnownIssueThreeClocksThatComeBackWrongEndReservations` shows it.
