# A read that one liar cannot make stale

## Problem

A read asks a majority of seats what they hold. Two majorities of five may share only one seat. If that seat lies, the reader misses a cleared flight. The promise is that this is detected with signed evidence, but statuses are not signed: there are thousands a second.

## Options

| Option | Cost with no faults | Result |
|---|---|---|
| Sign every status | About 70 µs a message, several times what the message costs | Not built. It would also prove nothing: with no common clock, a liar can claim that its low answer came first |
| Wait for four seats of five, and settle for three after 150 ms (in v0.1.0) | None measurable | `TestOneLiarCannotServeAStaleRead` failed: a lying leader starves two seats of entries and waits for the fallback |
| Wait for four, with no fallback while four answer | The same | Safe while four answer. With a bare majority the lie is neither stopped nor proved |
| **The same, and with a bare majority prove the round by a batch of one's own** | The same | Chosen (9484dc7) |

## Choice

With only three seats answering, a round is proved when a batch sealed after it began has been applied. The only way to make that stale is a second history. Such a side also stops after 5 s with no cosigned checkpoint, so a liar must sign both histories to keep both alive, and that is the proof.

It costs when providers are down. With one down, the fourth answer must be the leader's, whose entries are the newest, so a query's median went from 41 to about 53 ms at a 30 ms round trip. With two down, a query takes as long as a write, and needs a leader.

## Wrong guess

The fallback was there so that a liar who claims a huge log could not stall reads. It traded a wrong answer for a delay, the wrong way round. Going through the log answers that case too.
