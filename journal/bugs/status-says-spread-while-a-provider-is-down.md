# Status said that a zone could be lost while a provider was down

**Found by.** Independent testing of 34ed3f93.

**How it showed.** With one provider down, `airpact status` and the console said that the pool outlasts the loss of any one zone. A zone was lost, and the pool stopped. Five seats in three zones got the same sentence under `certified_only`.

**Cause.** A dead seat counted as a survivor in the zone that it last named, and a bare majority always counted as enough.

**Fix.** Only a seat that has signed a recent checkpoint counts as a survivor. A node's status now says whether the charter has `certified_only`, and the survivors must then be enough to certify.

**Cost.** A seat that lags by 5 s counts as down, so the message says "known to be running". The alarm `zones` is still about where the seats are, and does not rise for a provider that is down.

**Test.** `health.TestSeatsAreSpreadOnlyIfEnoughWouldStillRun`.
