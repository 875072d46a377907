# A provider that is cut off answers 200 to a revocation

This is open.

- **Found by:** independent testing of revocations that wait for new seals.
- **How it showed:** The credential was refused at once, but its pass and secret ended a flight at a rival.
- **Cause:** Rivals check those against the index, which the provider cannot reach, and nothing can change that. But the answer does not say that the work is still to do.
- **Left to try:** answer 504, as when the pool is slow. That changes what v0.4.0's programs get during an outage.
- **Test:** `TestKnownIssueARevocationAtACutOffProviderLeavesItsPassesWorking`.
