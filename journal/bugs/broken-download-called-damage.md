# A broken download is called a damaged backup

**Found by.** Independent testing of 34ed3f93.

**How it showed.** One reset connection made `fetch-backup` say that no book was sound. With `--accept-loss`, it gave a short backup and exited 0.

**Cause.** A download was one request, and any error counted as a flaw of the object.

**Fix.** A download [goes on from where it broke](../s3-requests.md). If the store still does not give an object and no other run reaches as far, the fetch fails and says so, even with `--accept-loss`.

**Cost.** An object that a store can never give must be moved away before the rest can be fetched.

**Test.** `TestABrokenDownloadIsNotTakenForDamage`, `TestS3KeepsObjectsBehindAProxyThatDropsStallsAndRefuses`.
