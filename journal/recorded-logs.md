# Recorded logs that notice a changed rule

## The problem

A log's hashes are cosigned, so every later release must replay it to the same hashes. 280435f had no recorded log. Prices of work in `geo` and `space` are rules too, since what a search draws from a provider's budget is in the hashed state. With `candidateWork` changed from 100 to 80, the quick tests still passed.

That had already happened to verdicts. Unreleased fixes changed how format 3 treats reports, holds and clocks, and added fields to its entries, all under the same format number. A node of that build would have failed to replay a released pool's log. Those patches were taken out again, and format 4 was opened.

## Options

| Option | For | Against |
|---|---|---|
| One seeded stream of random traffic, as for v0.4.0 | Small, and a known way | It reaches only the rules that its generator knows |
| The log of a fault run | Real | No costly plan, and few corners of holds or clocks |
| Tap the release's own tests | Each corner that someone thought worth a test becomes a log | Many logs are alike, and some tests change the state behind the log's back |

We took the third. In a copy of the release, `Index.New` opened a file and `Apply` appended each party and command, while the tests of the index, the registry, the provider and the F3548 API ran. An unchanged build then replayed each file from an empty index. So the verdicts and hashes are the release's own for those bytes, whatever the test did beside them.

That gave 789 logs, of 24 MB. We kept the small ones, at most two for each test and twelve for a property, and then added by new coverage for each byte. The 339 that stayed are 3.2 MB, and reach 5,168 of the 5,171 blocks that all 789 reach. Each also has the release's snapshot from two thirds of the way. They replay in under 2 s.

Each command has one byte of the state's hash beside it. The last hash alone would not do, since a budget fills up again and then forgets what was drawn.

## Do they notice a price?

We lowered each of 23 prices by a fifth, one at a time. The logs noticed 20. They missed `stripWork`, `recallWork` and `rangeWork`, and so did all 789.

Our wrong guess was that the tests of costly plans would cover every price. A price shows only if a command spends more than its free work and less than the most that it may draw. Those tests mostly go far over, where the draw is the same at any price. So two more logs were made to land in between, one of stacked layers and one of long borders. With them all 23 are noticed. The prices of reading a command, but for `byteWork`, and those of expiry were not tried.

## For the next release

`internal/rig/recorded/record` repeats the tap in one command, through `-overlay`. It keeps each test's two longest logs, and does not choose by coverage. It makes no log to land between the free work and the most that may be drawn, so lower each price once at the release, and add a test for any that goes unnoticed.

A trial on format 4 kept 464 of 708 logs, in 6.9 MB. We lowered 38 prices by a fifth, one at a time, and those logs noticed 26. They missed `stripWork`, `edgeWork`, `recallWork`, `deepWork`, `rangeWork`, `refillWork`, `hazardWork`, `entryWork`, `placePairWork`, `unpaidByteWork`, `obstacleWork` and `pairWork`. The logs of 280435f notice those in `geo`, since both formats use the same constants. The others may still need a test.

To catch every price, we tried recording each command's `Bill.Work`, which counts even a cheap search. It differed between two replays by one program, 14,472 against 15,536. A search that is made ahead of its turn gives only an upper bound, so it cannot be recorded.

A command in the next format may stay in a log, since it is invalid until a gate. A log that reaches a gate is left out.

## The logs of 89deb96

That release was published with none, and six ungated changes passed every test. Its unchanged index then judged 468 of the 712 logs that its tests sent, which are 6.9 MB.

We lowered each of the 38 prices that can decide a verdict by a fifth, one at a time. Those logs noticed 26, and the logs of 280435f nine more. None noticed `entryWork`, `refillWork` or `placePairWork`. A budget gains at least 6 of its 9 million at each step of the steady time, so its refill shows only after a priority has overdrawn it.

The three tests in `prices_test.go` reach those prices. They were run on 89deb96, with the tap's limit raised to 4 MiB, and made `89deb96-prices.logs.gz`. All 38 are now noticed.

`TestGateThatWasForgottenFailsARecordedLog` plants an ungated verdict, price and field, and demands that the release's logs notice each.

## The logs and pools of v0.6.0

The tests of shifts joined those that are tapped. All of them gave 10.0 MB. Leaving out four tests of timing and of notifications, whose logs are large, kept 797 of 1,285 logs, in 8.6 MB. They have each kind of command that version 6 added, and charters with regions of many polygons. No price was lowered to see whether they notice it, so a price that version 6 added may still need a test.

Logs hold only the index. Shifts' answers, ground stops, tracks and routes are in the book, and the archived pool had none of them. So that pool now has one of each, with a pad, an outranking, a second polygon and two editions of 210 geozones. It grew from 0.3 to 0.7 MB. We added them to the pool that was already archived, since a third archive would cost every run of the tests another start. Its providers have one node each. A seat's zone is stored only in `node.json`, so more nodes would show no other format.

An archive is opened with its nodes' clocks set back, and a ground stop that read the real clock would have failed the test two hours later. So both archives were also opened by a build whose `time.Now` runs 40 days ahead.
