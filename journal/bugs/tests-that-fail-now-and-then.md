# Tests that failed now and then

**Found by.** CI, which failed for the first. The rest came from running each test many times, on 1 to 32 threads, on a machine with a load of 60 to 190. Simulated time does not fix the order of goroutines within one instant, so 30 passes say little of a test that fails once in 150. Those in the table were faults of the tests.

| Test | How often | Cause | Fix |
|---|---|---|---|
| `TestARepeatAcrossTheGateIsStillOneAtASiblingThatLags` | 3 in 1,500, and 15% on idle processors only | The duty that asks siblings for tracks begins with a barrier of the book. If its goroutine started late, that came after the test had made the book lag, and ended the lag. All 1,330 stray barriers that we traced were that one | In a bubble, `providertest.New` waits until the duties have done all that is due. That covers every test that makes a node lag. The test is unchanged, and passed 900 times |
| `TestAReceiverHearsOfAnUndoneFilingThatWasNeverAnswered` | 4 in 600 | The commit came at the instant of the webhook's turn. If the webhook recorded the flight first, the filing had nothing to wait for, and was rightly answered | The commit comes 50 ms later. It passed 1,200 times |
| `TestPodsKeepWhatTheirSecretsHaveNotHeardOf` | 1 in 4, at first | A seat refuses old disks in two ways. It waits if it has applied all its log. Otherwise it applies the rest, and then halts. The test knew only the first one's words | It takes either, and still demands that no pod is ready. With the first way switched off, it passed 4 times |

**A fault of the product, fixed in pool version 7.** `TestABusierBranchDoesNotPassForWhatFollowedAnUndoneChange` fails about once in 7,000 runs. A flight remembers two bytes of each of its last eight tokens, and tokens are random. If an undone token begins like one of them, the winning branch's version seems to follow from it, and the flight is not flagged. All seven failures whose tokens we printed had such a match. Longer forebears would change the stored entry and the state's hash, so they need a pool version. [That fix](undone-change-passes-by-chance-or-count.md) left the test unchanged.

**Left as they are.** These tests use real time, and each failed once, when its process had only idle processors and got none for over a second. CI runs neither in that way.

- `TestNodesSeeTheSameTriesAsFromTheGoClient`: a client shuns a failed node for a second, which passed between two calls.
- `TestADetourGoesRoundPads`: a search passed its limit of 2 s.

`TestPickedRangesNeverOverlapThoughNothingListens` cannot run more than about four times in one process, since each run claims 200 of the 1,400 blocks of ports until the process ends.

`TestChaosAsZonesAreLost` once failed for an import that got 503 after 5.13 s ([switching-editions](../switching-editions.md)). The manual lets any import take over 5 s, and the fault runs let only one that succeeds. To fail, an import must have spent a second on its earlier steps, and then lose its pool for the whole of the next. A run makes about ten imports, and three runs at a load of 65 to 190 passed. The check is unchanged.

## Four API tests on a starved machine

In one run of CI's `race` job, four tests of `serve/api` got 429 for one request each, after 10 to 18 s. They run on the real clock, and the node rightly refuses what it has not done by its deadline. The machine's load was 140 to 190, since two sets of fault scripts ran beside CI, and the package took 375 s where five earlier runs took 200 to 315. No assertion about an answer failed, and the tests are unchanged.

In the same run `TestADroneKeepsItsPlaceUntilItReportsFromLater` was at its 36th seed of 40, under the race detector, when the guard against hung tests ended it after 25 minutes. That job gets only idle processors, and there were almost none. The test runs on simulated time, so the guard is no part of what it checks. It is now 45 minutes, which is still under the job's own limit.

## The race detector itself crashed

In the next run, `serve/api` ended with a failed check inside ThreadSanitizer, and no test's name. That fits the crash for which the provider's tests already run on one thread: two threads run the timers of one bubble at once. The API's tests have bubbles with whole pools in them too. So the `race` job now runs those tests of `serve/api` and `serve/f3548` on one thread each, and the rest as before. No test is left out.
