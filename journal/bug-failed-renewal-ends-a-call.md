# One failed renewal of a login ended a stream, or hid a filing

**Found by.** Independent testing of 89deb96.

**How it showed.** An issuer answered one renewal with 503, or a token's file was empty for a second, and a stream of flags ended for good. In Python the function's error came out after a lost answer, as if nothing had been sent. An issuer that took 45 s held a Go call with a deadline of 3 s for all that time.

**Cause.** Fetching a token was outside the try: its failure counted as hopeless, and nothing bounded its wait.

**Fix.** It is a part of the try in all three clients.

**Second fix.** Python still called the function on its loop. Independent testing found that a hung one held a call for 20 s with `retry_for_s=2`, and it stopped every other call and stream too. It now runs on a daemon thread, in its caller's context. A try waits for it for 6 s at most, and for no more than half a second past the call's end. Calls of the function never overlap, as before, so one that hangs for good fails every later try.

**Cost.** A login that is dead for good fails after the call's 30 s, and not at once. In Go each try with a login starts a goroutine, which stays until its issuer answers. In Python each starts a thread, where the function has no running loop.

**Test.** `TestAFailedRenewalIsOneFailedTry` and `TestAHungRenewalHoldsNoCallPastItsDeadline`, and the same cases in both packages.
