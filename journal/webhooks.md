# Webhooks

## The problem

A flag reached an operator only through a stream, which a serverless function or an ordinary web application cannot hold. A webhook must do without the two things that make a stream simple: its reader does not reconnect, and its messages share no connection that orders them. It must also leave clearances alone.

## What is stored

Only the last design was built. The others lost on a count of their writes, and were not measured.

| Design | Writes to the book | Why not |
|---|---|---|
| A queue of events | One for each change and webhook, and one to remove it | It grows while a receiver is down, and then replays stale flags before the present one |
| A record of what each flight's receiver was told | Two for each message | A backup's records say nothing of what was told since, so a restore must send everything anyway |
| Nothing, as for a stream: "take every flight that is not listed as clear" | None | Each receiver needs code for a case that it seldom meets, and never learns how a flight closed |
| **One record of progress** | At most one a second for a busy webhook, and one a minute for an idle one | A change of leader sends every live flight again: 400 messages for 20,000 flights |

The progress holds the time at which the receiver was last up to date. The archive already had keys in order of time, for expiry, so "each flight that has closed since" needed no new record. It is read 256 flights at a time.

One rule then mends everything: **start over**. It covers a new leader, a rebuilt index, a full queue, a lost majority, a resumed operator and a restore.

Delivery is from the book's leader, as for the standard's notifications. Spreading webhooks over nodes would need a second way to decide who has died. A provider with thousands of busy webhooks may want that.

## Order

A sender cannot keep order by itself. A paused leader may post after its successor, and a receiver may get to a post that has timed out. So the receiver keeps one number, and the sender makes sure that a higher one never says anything older. It reserves sequences by a conditional write, reads behind a barrier, and checks behind another that the reservation is still its own. The second barrier is also the one that notices a revocation.

A reservation is at least the pool's time in microseconds. With a plain counter, the test of a restore failed: the backup's counter was behind the receiver's, which ignored the new messages. So sequences jump, and a gap is told by a field.

## Wrong guesses

- **That the stream's news was enough.** It speaks of a flight only while that needs attention, and once more. A receiver would hear `accepted` when a flag lifted, and keep that after the flight had ended. So the router also follows the index. Flags still come from the news, and cost no second search.
- **That reading the index was enough.** Say a filing on a bare majority gets no answer, the webhook says `accepted`, and the pool undoes it. The flight is then nowhere, so starting over does not find it, and the receiver believes in a clearance for ever. A message now counts as an answer, and is recorded as one. `TestAReceiverHearsOfAnUndoneFilingThatWasNeverAnswered` fails without that.
- **That the check for issuers' URLs would do.** It takes any scheme on loopback.

## Smaller choices

- Hosts are in the book. The standard's are in the charter, but these would name a provider's customers to its rivals.
- A webhook is stopped by a check at each try, and not deleted. So a suspension that is lifted loses nothing, and an operator can read why it hears nothing.
- The secret is derived from the provider's, the webhook's name and its credential. A repeated registration gets the same one at any node, and no backup holds it. There is no rotation with two live secrets; a second webhook does that job.
- Pauses stop growing at 30 s, and tries never run out, since a flag is urgent and a try is only one message.
- A failure is shown as one of a few fixed sentences. Go's errors quote private addresses, and the first bytes from a server that does not speak HTTP.

## Cost

With no webhook, one goroutine waits on the book, with no timer and no observer of the index. With some, the leader's index spends 88 ns on each change of its provider's flights (`BenchmarkChanged`, one run on a busy machine). All else is on other goroutines. The wait for a clearance beside busy webhooks has not been measured.

## What the tests miss

Taking the barrier out of `sender.read` fails no simulated test. The one in `takeOver` hides it, and on simulated time the tracker is never behind.
