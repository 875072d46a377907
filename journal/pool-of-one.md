# Durability with one seat

## Problem

A pool of one provider has one seat, so a majority is one disk. Its mirrors were fed only what was already answered, and did not sync it. This was found by reading. `TestASmallPoolLosesNothingWithAnyOneDisk` then cut the power at the moment of an answer and wiped each disk in turn. Wiping the seat gave two histories, with two nodes and with three. Pools of two providers and books of two nodes passed unchanged, since both seats sync every entry.

## Options

Only the last was built; the others lost by argument.

| Option | Verdict |
|---|---|
| Give each node of a lone provider a seat | It would also survive the seat's death. But seats are replicated state, so running pools would go on losing data until they adopted an edition. Votes and checkpoints are counted by provider everywhere, and admitting a second provider would have to merge three seats |
| Send mirrors uncommitted entries, and commit on their word | One sync's wait and not two. But a mirror would then need Raft's rules for a tail that may be replaced, and a wiped seat a way to fetch such a tail |
| Hold back only the answers | Queries and events would show entries that can still vanish |
| **Commit as before, but apply only what two disks hold** | Chosen (95f31e3). Answers, queries and events all follow from applying, and the feed and the recovery already existed |

## Cost

`airpact bench peak --providers 1 --scale 0.2 --duration 8s`, three nodes on a shared 32-core machine, alternately. The second build also has other changes of the same day.

| Ordinary clearance, ms | p50 | p99 |
|---|---|---|
| One disk (e0d7a23) | 1.42, 1.40, 1.36 | 3.7, 6.7, 3.7 |
| Two disks (815bd0b) | 1.55, 1.44, 1.63 | 9.1, 4.2, 6.3 |

The two syncs are in series, so a slower disk pays more. The pool now also stops while every mirror is down, as its book already did. With more seats, nothing is added to a message or a write.

## What went wrong

The schedules had never harmed a disk in such a pool. Once they did, 52 of 800 small ones failed.

- **An older wrong answer.** The founder of a pool or book that began with one seat knows only that seat when its disk is empty, and so started afresh however large the pool had grown. The first design asked only the provider's own nodes, which left this as it was. Now it hears every node in its charter.
- **A node that replays the time of one seat** waited for a sibling's "I have synced this", which no one says once there are more seats. Any peer's commit now counts, and so does the end of a seat move, which takes two disks.

Two traps were seen beforehand. A first mirror that is listed and never started must not stop the log through which it would be retired, so the second disk is required only once it has kept up, and that is stored. And an entry from the seat's last start must not reach a mirror after it has told the new start what it holds, so a feed restarts with its source.
