# Settings are given apart, and the folder keeps its layout

> In force. It was first built in 0e65078e, which was [set aside](work-set-aside.md). [The chart](helm-chart.md) has a page of its own.

## The problem

A node stopped at `node.pid` if its folder was read-only, as a Kubernetes Secret is. That was only the first of its writes outside `data/`, and most of the others are there on purpose.

| Write | Why it is outside `data/` |
|---|---|
| `charter.json`, `charter-standing.json` | An empty disk must know whom to ask, and a disk that has gone back must be seen to be old |
| `suspended.json`, `book-was-cut`, a rotated credential's hash in `node.json` | They must outlast the book |
| `succeeded.json` | A wiped node of a pool that was left must not run |
| `charter-changes/`, the rename of `node.key.next` | They go with the charter and the key |

Evidence was in `data/` already, and a node only reads a renewed certificate.

## The design

`--settings` names a folder that is only read, and `--dir` stays as it was. The chart mounts one small volume there and another at `data/`. No safety moved, and an existing folder is the case in which the two are the same. Only this design was built. The others lost on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the writes go | Beside `data/`, as before | Within it, a wiped or restored volume would take the charter back too, and a Secret is usually as old as the installation |
| How settings get there | They are read in place | Copying them at each start puts keys on the volume, undoes a rotation, and misses a renewed certificate |
| Which charter counts | The later of the two | Always the Secret's would go back. Always the folder's would leave no way to give a node its new key |
| How an empty volume gets its first records | A file `found` in the Secret, beside which no node runs | A flag or a chart value is left on, and three lost disks would then found an empty book. A Job's finished pods do not count for anti-affinity, so its volumes could all land on one machine |

## A Secret that is rolled back

The book decides which credentials work, and the charter which keys, so an old Secret brings neither back. But a book can be cut short, and the node's own note of a rotation is then all that knows of it. That note named only the last credential that was replaced, so a Secret from two rotations ago passed for a new one. It now names each that the settings have had. The API's certificate, `issuer.key` and `token-server.json` are used as given, so revoke those where they are trusted.

## No marks

A pod's `/dev/shm` is new each time. Mounting the host's would keep the mark, but needs a privilege that restricted clusters refuse. A mark on a volume would be restored with it. The guess was that going without would need a new rule. It needed none, since a pod's start is a reboot, and those [end by themselves](safe-return.md). The manual has the times. It does need all pods to start together, and to reach each other before they are ready. Kubernetes does neither by default, and the chart does both.

## What changed as it was carried over

- **Files that a new node inherits.** The commands now leave notices, revocations, suspensions and `replaces-a-book` in a new node's folder. Without them a restore could have revived a revoked credential. A new `--dir` copies them from the settings once, and the first charter is written last, as the sign that this is done.
- **A founding that is killed half way** met its own first log at the next start, and stopped for good. It now passes over a log that is there.
- **A note of rotations** has each hash that the node has held, and not only those that the settings had when it was written.
- **`--override` was dropped.** It let the chart's values replace fields of `node.json`, so a node had two sources of settings, and `add-node` knew only one.
- **The sweeping of old marks** from `/dev/shm` was not carried over.
