# One operator's long plans stop every alarm of silence

**Found by.** Independent testing of 34ed3f93.

**How it showed.** One operator flew 120 plans of 4,000 volumes, which paused for 1 s in every 3. A rival's silent drone had no hazard after 120 s, and nothing in the pool expired.

**Cause.** A reading of a clock had one budget for all alarms, and an alarm cost its plan's volumes, so two such plans used it up. The queue of silence was served last, and expiry waited until all three queues were empty.

**Fix.** From pool version 7 (`index/shares.go`):

- Each queue is kept in shares, one for each provider and each eightfold size of plan. Each share of alarms has the whole budget.
- The alarm of a drone that has a place costs 16 units whatever its plan, since it never reads the plan. The old price measured nothing that the ordered step does.
- An entry waits only for its own flight's alarm, which expiry rings itself.

**What failed.** We first gave each share the whole budget of expiry too. `TestCrowd` then saw 8,000 entries end in one round where it allows 2,500. So the shares that are due split that budget evenly, and each ends at least one entry.

**What is left.** The index knows no operators. Two operators of one provider with plans of one size share a queue, in order of deadline. It rings 500 alarms for each reading, and each alarm needs a logged report to be set again.

**Cost.** A map look-up for each write of an entry, and for each alarm that it has. A reading can do one budget of alarms for each share that is behind.

**Tests.** `TestLongPlansDelayNobodysAlarmOrExpiry`, `TestLongPlansThatExpireTogetherDelayNoShortOne` and `TestAnIntentThatWaitsForItsAlarmDoesNotExpireWithoutIt`.
