# Why a clearance's tail grew at the peak

## The problem

With no added round trip, an ordinary clearance's p99 was 15 to 26 ms, against 9 to 10 in v0.3.0. The suspects were the wait for a fourth disk and the round of the book that checks a credential.

## What a trace showed

A build that was not kept logged every step of every request, and every collection, snapshot and check of the stored files. These are one run's figures in milliseconds, from a fairly quiet spell of a shared 32-core EPYC, after the changes below and those of [message-pacing.md](message-pacing.md#one-beat-for-writes-and-reads).

| Step of a write | Median | p99 |
|---|---|---|
| The credential's round of the book | 0.25 | 1.6 |
| Decoding, finding the key, answering | 0.40 | 1.3 |
| Signing the batch | 0.04 | 0.1 |
| To the leader, and waiting for its next append | 1.32 | 3.1 |
| To the seats, which check the leader's signature | 0.33 | 1.1 |
| Until the fourth disk has it | 0.48 | 2.5 |
| Until the proposer knows | 0.19 | 1.0 |
| Applying | 0.10 | 0.7 |
| All, inside the node | 3.40 | 8.5 |

**Neither guess explains it.** Here the two suspects cost under a millisecond together. In the first run that was looked at second by second, three seconds of five had a p99 under 7 ms, and one had 34.

## The cause

Ten seconds after its start, a node began to check its stored files, at 32 MB a second and past the page cache. All fifteen did so at once, for 0.6 s, on one disk, and that falls within any short benchmark. Syncs took up to 20 ms where they take 0.3, and clearances up to 28. Each node also read a whole segment into memory, and eight of them collected garbage within that half second. A node with a disk of its own would feel less, but at every pass.

A pass now reads 1 MiB a second, a record at a time. It rests less, so the average is the same. It goes at the old pace once a read has met damage. The next quiet run had an ordinary p99 of 7.9 ms, and one with the new pacing too had 6.6.

## What else is in the tail

- **A collection at the seat,** 50 ms in every 3 to 4 s, adds about 0.4 ms to the median of that node's writes and 2 ms to their p90.
- **Stalls of 40 ms, five seconds apart,** looked like ours, since the nodes' own threads issued the writes. A trace of the block layer showed the kernel's periodic write-back of other programs' files, about 100 MB at a time. Run `sync` before a benchmark.
- **Mirrors' write-back** in steps of 64 KiB, and not 512, changed nothing.
- **Not explained:** one run of 90 s, on a host that held the machine back, had a stall of over a second. A run of 66 s on another machine had none.

## With a round trip of 30 ms

Most queries went through a mirror, and waited for its tick as well as the seat's. The Go client left the seat once 64 calls were in progress there, and at that round trip a provider has about 170. It now keeps 256. With the new pacing too, one quiet run had a query median of 35.0 ms and a p99 of 39.6, where the p99 had been 44.6. The price is that more calls are held up if the seat freezes.

## Beside v0.3.0

These ran in turn for 6 s each, with new seeds, on a 32-core EPYC that ran nothing else. The new build is 9595ce3, with the Go client unless it says otherwise. No request failed, but the checker's verdicts were not kept.

| | Cores | Ordinary p50; p99 | Corridor p99 | Query p50; p99 |
|---|---|---|---|---|
| v0.3.0 | 14.1, 13.5 | 4.9, 3.8; 13.4, 9.1 | 17.6, 14.8 | 6.7, 6.1; 14.2, 12.0 |
| New | 9.5, 9.6 | 5.2, 5.1; 11.4, 13.1 | 9.7, 13.1 | 5.6, 5.5; 10.5, 11.0 |
| New, plain client | 14.1 | 5.7; 11.8 | 21.9 | 6.4; 11.9 |
| v0.3.0, 30 ms | 13.1, 13.2 | 49.1, 49.0; 54.1, 54.0 | 62.9, 57.0 | 37.4, 37.4; 44.4, 43.9 |
| New, 30 ms | 9.5, 8.7 | 51.0, 50.5; 58.7, 56.9 | 59.2, 69.9 | 36.4, 36.0; 43.4, 41.6 |

So a clearance is still slower than v0.3.0's, and the guesses were not wholly wrong. On such machines a sync took 0.8 to 1.2 ms, the fourth disk had an entry after 1.5 to 2.2, and the credential's round took 0.6. With a round trip of 30 ms, switching the beat off within one run took only 0.2 ms from the median, and nothing from the p99.
