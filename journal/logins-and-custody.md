# Logins, and the provider that has custody

A provider could only hand out tokens that never expired, and its staff needed the master credential to see a rival's drone in its custody, one request at a time.

All figures are from two runs of a throwaway test: three providers of three nodes on loopback, on a shared 32-core machine with a load of about 20. Clearances were sent one at a time, 500 of each kind in turn.

## Where the settings live

| Option | Why not |
|---|---|
| `node.json` | Nodes could disagree about who may fly, and shutting out a role would need restarts |
| The charter | It needs rivals' votes, and shows them a provider's roles |
| **The book** | Each request already passes its barrier, so a change holds at once and costs nothing more |

Only the last was built. Roles are an ordered list in which the first match decides. A union of rights was dropped on paper: a read-only role for custody beside a pilot's role would add up to a right to declare that neither gave.

## Reading an issuer's keys

The standard's tokens used the key library's own refreshing, inside the request. Its code shows two faults. After a rotation, three requests read the keys and the rest of a burst got 401. And an issuer that hung could hold the first request for three timeouts of 2 s. Now one goroutine reads each set, and tokens with unknown keys share its next reading. `e2e.TestLogins` sends 40 at once. The first clearance after a rotation took 4.0 and 4.6 ms.

A wrong guess: that any unknown key should get 503 while the issuer is down (9b3d148). `e2e.TestAnUnmodifiedUSSInAnEcosystem` failed, since a key that was seen to be withdrawn is known to be bad. A set now remembers the ids that it has had.

## What a login costs

`BenchmarkCredential`, in nanoseconds, for a token that has been seen:

| Tokens are remembered by | Built in | Issued | Login, about 550 bytes |
|---|---|---|---|
| SHA-256 (9b3d148) | 240–280 | 370–385 | 940–960 |
| A seeded hash, and then the token itself | 131–134 | 128–133 | 306–311 |

A login also reads the clock, as an issued credential with an expiry does. Through the API the difference does not show:

| Clearance with | p50, ms | p99, ms |
|---|---|---|
| An issued credential | 1.97, 2.10 | 5.3, 5.1 |
| A login that has been seen | 1.96, 2.11 | 5.6, 6.1 |
| A new login each time | 2.12, 2.29 | 7.1, 6.6 |

## Read-only

Refusing writes was not enough. Reading a flight gives its pass and end secret, with which anyone can end it, so those are left out. Refusing subscriptions too would have stopped `airpact watch`, and allowing them would have let a reader delete its operator's. So read-only credentials have subscriptions of their own.

## Custody

The console found these flights by scanning the whole index. The tracker already sees each flight in the air, so it now keeps the set, and a list waits for the pool's barrier and then for the tracker. The stream queues only the ids that have news, so a slow reader costs one slot a flight and needs no cursor.

A custodian's declaration was at first to be the operator's, at another address. But a report from inside the plan made the home provider withdraw every hazard, the custodian's declared volumes too, so a drone with a wrong position would have overruled the radar within a second. A report now lifts nothing while any hazard has declared volumes.

| Flights in custody, of ten volumes each | 10 | 10,000 |
|---|---|---|
| List, with the Go client | 4 to 5 ms | 360 to 370 ms, for 25 MB in pages of 4 MiB that take 20 ms each to fetch |
| `airpact custody list` | 15 to 19 ms | 530 to 560 ms |
| The same with `--json` | 16 to 20 ms | 980 ms, and 870 once plain text was not copied |
| A stream's start, up to its last flight | 2 to 3 ms | 1,080 ms, and then 215 |
| From sending a report to its event, p50 | 10 to 11 ms | 10 to 12 ms; p99 18 to 21, at 4,500 to 6,000 reports a second |
| Declaring, by the API | 4 to 7 ms | 6 to 8 ms |

The start was the worst gap. A stream paused for 10 ms after each write to gather positions, even while it was a hundred writes behind. It now pauses only once it has caught up. What is left of a long list is mostly decoding JSON, which the compact encoding would cut.
