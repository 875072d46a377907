# Each node has a StatefulSet, and only evictions replace a pod

## The problem

The chart of 0e65078e had one StatefulSet for a provider's three nodes. Nodes that have all stopped become ready only by hearing from each other, so it needed `podManagementPolicy: Parallel`. Under that policy the controller replaces the highest pod without looking at the others, and never asks the disruption budget. With one pod down, a roll as plain processes gave 503 twice. An image that could not start would have left the provider down.

It had four smaller faults. Its alerts were a file that held the text of a link. A pod that could not be scheduled raised no alert. Two releases under one Prometheus hid each other's outages. And every pod mounted its siblings' keys.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `OrderedReady`, whose rolls do wait | After an outage the first pod is never ready, so the second never starts |
| `maxUnavailable` on the set | It is off by default in most releases of Kubernetes |
| A readiness probe that passes before the node is ready | The budget and the balancer would then count a node that can clear nothing |
| A hook that rolls from inside the cluster | It needs a role that may evict, and `kubectl` in an image or a client of Kubernetes in the program. Helm would also time out while it rightly waited |
| One set for each node, `OnDelete`, a budget, and a script that evicts | Chosen |

An eviction is the one step that the API server refuses while a sibling is down, whoever asks. So `deploy/roll` holds no lock, and cannot race a drain. The budget is `minAvailable`, since a count also misses a node whose set has no pod.

A set for each node fixes its zone by a selector, so the node can be told that zone with no right to read the machine's labels. It also mounts only its own Secret, and any node can be retired. The price is that `helm upgrade` alone changes no running pod, as its notes then say.

The rules are `deploy/alerts.yml` with the release's job put into every selector as the chart is rendered. A second copy of the rules would have drifted.

## How it was checked

conda-forge has no `kubeconform`, and that program fetches its schemas anyway. It does have Kubernetes' own servers, which are the better validator. `TestAControlPlaneTakesTheChartAndNeverStopsASecondNode` runs those on loopback, and plays the kubelet by saying which pods are ready. It rolls to an image that never starts, sees a drain refused, and rolls on to a good one. CI does not run it, since the programs are 700 MB. The Prometheus operator's two kinds have had no schema check.

The `TestPods…` tests run what the chart renders as plain processes, and CI does run those. In one run on loopback, at a load average of about 50:

| Replaced | Ready after their start |
|---|---|
| One pod at a time, under load, with no failed request | 0.6 to 0.9 s |
| All three of a provider's, stopped or killed | 0.7 s |
| All 15 of the pool's, stopped or killed | 1.1 to 1.2 s |

The manual has administrators wait for `book.holder` between restarts. A budget can see only readiness, so the roll in that test waits for nothing else.
