# One failed renewal of a login ended a stream, or hid a filing

**Found by.** Independent testing of 89deb96.

**How it showed.** An issuer answered one renewal with 503, or a token's file was empty for a second, and a stream of flags ended for good. In Python the function's error came out after a lost answer, as if nothing had been sent. An issuer that took 45 s held a Go call with a deadline of 3 s for all that time.

**Cause.** Fetching a token was outside the try: its failure counted as hopeless, and nothing bounded its wait.

**Fix.** It is a part of the try in all three clients. Python's function must still be quick, since it is not awaited.

**Cost.** A login that is dead for good fails after the call's 30 s, and not at once. In Go each try with a login starts a goroutine, which stays until its issuer answers.

**Test.** `TestAFailedRenewalIsOneFailedTry` and `TestAHungRenewalHoldsNoCallPastItsDeadline`, and the same cases in both packages.
