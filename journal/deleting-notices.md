# Deleting the notices of pool version 4

**Problem.** `core/seat_version4.go` had 420 lines, and hooks in nine other files of the core. It existed only so that a node of 89deb96 could [recover without a silent seat](every-seat-answers.md#the-gate). Deleting it had three conditions: a pool at version 4 must still serve, 89deb96 must never work with this program, and 6fd9596b must go on working beside it. Neither old program can be changed, and in version 4 their messages look alike.

| How to keep 89deb96 out | Outcome |
|---|---|
| Refuse to run a pool at version 4 | Not built. Every earlier release's data opens at version 4 |
| A new protocol name in the handshake | Not built. It shuts out 6fd9596b too |
| Stop while the census shows any node of 89deb96 | Not built. One liar could stop a pool at version 4 |
| Mark messages with version 5, and ask the census about a peer that speaks 4 | Chosen |

The mark does two jobs. 89deb96 ignores it, and halts on a sibling's word or two rivals'. And 6fd9596b already asks for no notice from a peer that speaks version 5.

The mark alone is not enough. Seats count acknowledgements for themselves, so this program could still commit on those of 89deb96. It therefore ignores version 4 until the census says that the sender runs a later one. That takes up to 2 s after a start, and only beside 6fd9596b in a log that is at version 4.

**What had to stay.** A seat of 6fd9596b still waits for two mirrors to keep its own notice, and the manual says to upgrade mirrors first. With two providers down, three such seats would wait for ever. So a status repeats the peer's notice, and stores nothing.

**Also deleted.** The model of notices (`model/witness/seats_test.go`, which 6fd9596b has), the reading of that release's reports, and the restore by a proof that names no backup.

**What remains.** The census cannot speak for a node that the charter does not list, so such a node is heard. And with all three programs in one pool, a seat of 6fd9596b may count this program and 89deb96 together until two providers' word has halted 89deb96. So the manual says to finish the first upgrade before the second.

**Tests.** `e2e.TestUpgradeKeepsAProgramOfVersion4Apart` and `e2e.TestUpgradeLeavesV050ABareMajorityInVersion4` run real builds of all three. `simulation.TestSchedulesInVersion4` and `TestAbsentSeatSchedulesInVersion4` are unchanged.
