# A late plain write lands if its connection stays open (still open)

**Found by.** A reading of the journal and the manual for cases that break a promise, and then a record of requests under faults.

**How it showed.** A proxy held a `DELETE`, a change and the issue of a credential, none with a basis. It delivered them after later verdicts, on connections that it kept open, and all three landed.

**Cause.** The node receives the same bytes, at the same moments, as from a client that means the request.

**Fix.** None exists for that case: [late requests](late-requests.md#what-cannot-be-done) shows why. Every write is now dated by the kernel and dropped if its connection has closed, and more kinds are held to see whether it closes: imports, terms, admissions, restores and rotations.

Only what the request itself says can date it, so each thing that a plain one may carry was weighed:

| It carries | Result |
|---|---|
| A version or `If-Match`, as every standard change and deletion does | It cannot undo a later grant, since a version never returns. It can still land after its own retry was refused |
| Only an id, as a create or a bare `DELETE` does | Refusing every id that has had a verdict would refuse a corrected create after a 409, which is the standard's usual course, and the `DELETE` of any flight |
| The very bytes of a request that was refused | A client may repeat those once the obstacle has gone, and the interface promises a fresh verdict |
| A token, or a `Date` | One token serves many calls. A date is the client's clock to the second, and clients seldom send one |

A refusal with a challenge, such as 425, would be exact, but a program that follows the standard does not answer it. `TestAPlainClientMayMeanWhatLooksLate` sends the same requests and demands that they land, so no rule can pass both tests.

Why credentials and settings do not demand a basis is in [a later page](standard-field.md#http). It was weighed again, for imports too, and not built: 68 of the independent testers' programs send one of those as a plain request, as the manual allows, and would stop. The late copy of a call whose retry succeeded is now stopped by [any `Idempotency-Key`](bug-ordinary-key-is-ignored.md).

**Test.** `api.TestKnownIssueALatePlainWriteLandsIfItsConnectionStaysOpen` is expected to fail.
