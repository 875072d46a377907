# A quick run of the tests, and a shorter CI

`go test ./...` should end within five minutes on two cores. It had grown to about 17 processor-minutes, and the tests of real processes took 9 minutes end to end, mostly one after another. Every figure here is from a 32-core machine with a load of 40 to 200, so processor times say more than wall times.

## Waste

- Checking signatures was 37% of the simulation, because every node of a world checked the same ones. A world now checks each once. Four seeds of each schedule went from 14.4 to 8.6 processor-seconds, and a seed's log is the same.
- Collecting garbage at 400% saved a further 14%, for 350 MB in place of 210.
- Most tests of real processes were not parallel, although each has its own pool and mostly waits. Eight at a time, all but the fault run took 131 s.
- On two cores Go runs two parallel tests at once, even if they only sleep. With twelve, `api` went from 62 to 31 s, `f3548` from 43 to 13 s, and `replica` from 43 to 17 s.
- A wrong guess: that the simulation's tests were serial too. Its helpers call `t.Parallel`.

## Three levels

That was not enough, so some cases had to leave the plain run. Putting them behind `AIRPACT_LONG` alone would have changed CI: under the race detector it would have had either fewer seeds than before, or thousands. So there is a level between, `AIRPACT_FULL`, which is exactly the old plain run. CI sets it once.

Pinned to two cores that other work also used, with a warm build cache, a plain run took 185 s, and 279 processor-seconds. About 60 of those go on linking and vetting 46 packages.

## What two cores found

- The standard's test rig kept a request's turn through a barrier, and two processors give an operator only one turn.
- If two providers die just as a flight is certified, only its own node may have seen that. The other survivors rightly will not sign a certified receipt, so there is none until a fourth provider returns. The answer blamed the node's load, and now names the cause. A test that assumed otherwise failed 9 of 60 runs, and none of 60 once it made sure that the survivors had seen it. Falling back to a `majority` receipt is possible, and was not built.
- The 10 s fault run failed once, on slow answers, with two threads for each process and a load of about 80. Its own clients took up to 6.6 s to connect over loopback. No answer was wrong.

## CI

Stages that run pools use a few cores for minutes, so they share a round. Stages on simulated clocks cannot be starved, so they run at the lowest priority beside the rest. Below 16 cores everything runs in turn, as before.
