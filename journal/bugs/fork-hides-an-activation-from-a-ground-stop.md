# A fork hides an activation from a ground stop (open)

**Found by** reading [the bylaws](../bylaws.md), and shown only in a simulated pool. A stop's route says that it waits to be certified, but `Enact` is the node's own write, and does not wait.

**What holds.** The stop is in the book, so a fork does not undo it. An activation that is sent after its answer is refused on every branch, and a request that spans the undoing makes no further attempt.

**How it showed.** An activation was on its way as the stop was made. A dishonest leader put it on one branch and the `Enact` on the other, where the flight read `accepted`. The first branch won. The pilot, who had got 504, repeated the call and got 200, and nothing was flagged.

**Why it is open.** No fix has been built.

| Option | Why not |
|---|---|
| The stop waits to be certified | With two providers down, every stop would get 504 although it is in force. That is far likelier than a liar |
| Enact again after a fork | The activation has landed by then |
| Refuse a repeated activation under a stop | A drone that has left could not get its pass again |
| Note the enactment, and show the stop as `undone` | The likeliest. It needs a record in the book, and a field in the API, the clients and the console |

**Tests.** `api.TestAStopOutlastsAForkThatUndoesItsEnactment` and `TestKnownIssueAForkHidesAnActivationFromAGroundStop`.
