# Full disks and upgrades

## A disk that is nearly full is worse than one that is full

The first test set a running node's limit on file size to zero. It passed: each log stopped, said why, and came back. So did a 24 MiB tmpfs filled to the last byte.

Then we freed 100 KiB of that tmpfs. The logs could open again, the book's cache could not be rebuilt, and the process exited and stayed down. A node could not start on a full disk either. A supervisor would restart it for ever, with no status to say why.

Now the node closes its parts, answers status and metrics from a stand-in, and opens again when a 16 MiB file can be written. It waits for room before it waits for its parts, because Pebble cannot close while a flush keeps failing. On the tmpfs, through full, nearly full, a kill and a restart, and freed, the checker judged 9,422 writes and 18,052 queries, with no wrong answer and no failed request.

A wrong guess: that a file size limit of 4 KiB would reproduce the nearly full disk. With it the logs never opened. A limit of 400 KiB, with large details, fails the cache and not the logs.

Not covered: Pebble treats a failed write to its manifest as fatal, and the process then ends. Its next start waits for room.

## Editions

The test of archived data failed on its first run. It had been given a build from just before fc12a98, which put a field into each entry's encoding and hash. v0.1.0 includes that commit, so no release is affected, but it showed that a format number does not help two releases that apply one log: they must compute the same hash.

Reading the changes since v0.1.0 with that in mind found a real gap. v0.1.0 treats a standard command as invalid, so one written at an upgraded node would split the pool. The charter now has an edition, and such writes wait for it. The alternative, nodes that announce their release, would let one provider's claim decide, and would not survive its going back.
