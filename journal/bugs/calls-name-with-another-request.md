# Another request under a call's name got the first one's success

**Found by.** The journal admitted it, and independent testing of 34ed3f93 showed it on real processes.

**How it showed.** A change lost its answer, and an edited plan was sent under the same `Airpact-Call`. It got 200 `certified` while the first plan stood, and a rival was cleared into the second. `custody declare --repeat --contingent` likewise exited 0 for a flight that was only nonconforming.

**Cause.** A call was remembered by its name alone. Only an `Idempotency-Key` covered its request, and the Go client compared only the body of a PUT.

**Fix.** A name in the logs has 40 bits from the client's text, its stem, and 24 from the query, `If-Match` and body. So every record of calls tells two requests apart with no change of its own: the index's memory, a flight's alarms and the book's stamps. A node that finds another name with the same stem answers 400. If it has forgotten the first, the second is judged as any forgotten repeat is, and never gets the first one's answer.

A digest beside an unchanged name would have needed no care at the gate. But it needs a new field in commands, alarms and stamps, and each place that forgot to compare it would still give the wrong answer.

Siblings must agree on a name, so this starts with pool version 7. A call whose first basis is from before the gate keeps its bare name. The Go client compares every write but a report, whatever the version.

**Cost.** One hash of each named body. Tries must have the same bytes, so the Go client's names now say whether it was packing plans, and `credentials issue` tells its repeat to give `--until`. Two requests pass for one once in 2^24 misuses. A write of the book is wrongly refused about once in ten million.

Some calls take the second request as a new call, which is true but is no refusal: any with an `Idempotency-Key`, since programs with one constant key rely on that, and the issue of a credential.

**Test.** `api.TestAnotherRequestUnderACallsNameIsRefusedAndChangesNothing` and `TestACallKeepsItsNameAcrossTheGate`, and `client.TestARepeatThatAsksForSomethingElseIsNotSent`.
