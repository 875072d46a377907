# One lost request stops shipping, and a slow joining never ends

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A put with no answer held up all later objects for a minute. A store that took 70 s to join parts was sent the whole book for ever. Two seconds of 503 discarded an upload.

**Cause.** One watchdog covered each object, and the library gave up after three quick tries.

**Fix.** [Each request is timed and repeated by itself](../s3-requests.md).

**Cost.** A store that refuses shows in `airpact_backup_failing` after 10 s, where it took one.

**Test.** `TestS3KeepsObjectsBehindAProxyThatDropsStallsAndRefuses`, against SeaweedFS.
