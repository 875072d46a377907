# An activation that raced a change took off in a ground stop

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A dispatcher moved a flight into a standing stop while its pilot activated it with no token. The activation got 200, with the plan inside the stop.

**Cause.** The node checked one version of the flight. The fence superseded the first attempt, but the second was built with no new check.

**Fix.** The check runs inside every attempt, after the basis is taken. The fence then supersedes any attempt whose flight has changed since its check. Filling in `If-Match` from the checked version would have been shorter, but would pass the 428 that protects a shifted flight. The early check stays, or a suspended operator could get 429 for 403.

**Cost.** One more scan of the stops, and one more barrier while any stop stands.

**Test.** `provider.TestAnActivationThatRacesAChangeIntoAGroundStopIsRefused`.
