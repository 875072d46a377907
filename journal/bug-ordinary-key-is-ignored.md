# An ordinary Idempotency-Key was ignored (partly open)

**Found by.** A reading of the manual for cases that break a promise.

**How it showed.** A change with `If-Match: *` and a UUID as its key lost its answer. A colleague changed the flight, and the repeat replaced that change.

**Cause.** Only a key that began with `airpact:` counted, since a library that adds its own would never follow a 425.

**Fix.** Any other key names its call, together with its operator, path, query, `If-Match` and body. It has no basis, so it gets no 425. A node that remembers the name gives the first answer. Reports are left out, since two that read alike are both meant.

**What is left.** A node remembers a call to the index for at least a minute, and none from before its snapshot. It then takes the repeat for a new call. [A random key cannot do better](idempotency-key.md#a-random-key-cannot) unless it is kept for ever. Noting each key's first arrival in the book would lengthen the minute. It was not built: every write through such a gateway, and every cancellation, would wait for one more write of the book.

**Cost.** One hash of the body. A program that sends one constant key, and the same request twice on purpose, gets the first answer.

**Test.** `api.TestARepeatWithAnOrdinaryKeyDoesNotUndoWhatAColleagueDid` goes through every route that writes. `TestKnownIssueAnOrdinaryKeyThatIsForgottenAppliesAgain` shows the rest.
