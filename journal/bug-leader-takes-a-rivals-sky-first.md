# A leader can take a rival's sky first (open)

**Found by** a reading of the manual of 89deb96.

**How it shows.** The leader reads a rival's command, files the same plan, and logs its own first. The rival gets a true 409.

**Cause.** The leader sees a plan before it has a place in the log. The log is that of a run in which the leader did ask first, so nothing proves the theft.

**Why hiding the plan would not fix it.** One could order a plan's hash, or its ciphertext, before the plan is shown. That adds a round to every filing, and fails twice:

- A leader that holds back the showing looks like a filer that crashed. So either one crash stops the pool, or the place lapses and the leader files the plan that it has now seen.
- The leader need not read the plan at all. It knows whose command it holds, so it logs a plan over that rival's region first. The rival gets a true 409, the log shows its plan, and the leader shrinks its own to that. `TestALeaderCanTakeARivalsSkyWithoutReadingItsRequest` does this with 79 km² for an hour, within the default quota.

Only taking the order away from the leader would help, as by ordering commands by when most seats got them. That is another replication protocol, in which a provider with faster links still wins. It was not built.

**Test.** `TestKnownIssueALeaderReadsARivalsRequestAndTakesItsSkyFirst`.
