# Every answer is certified, or is noted, or waits

**The problem.** Each kind of write had to remember to leave a note of a `majority` answer. Independent testing of 34ed3f93 found three that had not: [pads](bugs/fork-undoes-a-pad.md), a shift's kept flights, and [a report from inside the plan](bugs/fork-forgets-a-take-off.md). It also found that [a flight's note could be misjudged](bugs/undone-change-passes-by-chance-or-count.md).

**The rule.** A route's `OnFork` says why it may answer on a bare majority. With no reason, `Writer.Decide` returns a verdict only once it is certified, and otherwise 504. So a call that forgets its note stops working while two providers are down, and gives no wrong answer. Every present route that writes to the index has a reason, so a pool with two of five providers down works as before.

The rule takes a route at its word. It does not catch a handler that notes one part of its answer and forgets another, as shifts did.

**Options.** Only the chosen ones were built, and none was timed.

| Option | Why not, or why |
|---|---|
| State the reason with each command | Commands go through shared helpers, such as `Order` and the writer that is lent to other packages. A new call would inherit a helper's reason without knowing. A route is new whenever a call is |
| Make pads wait | A hub could not be protected while two providers are down. A note like that of terms was 60 lines |
| Note each answer with the log's whole hash, and ask rivals for it after a snapshot | It is exact, and would end the needless flags too. But it needs a new message, and a flight's own ancestors need no help from a rival |
| Note every logged report | That writes a whole entry to the book for one report in ten, just when the pool is weakest. A branch that knows of the take-off raises its own alarm for silence, so one note for each take-off is enough |
| Put a report's place in the note's `Basis` | That field also marks a refusal. A plan that was proposed before the report, and landed after it, would be flagged |

**A wrong guess.** A new list in `Entry` looked harmless. But a flight is lodged in a block that the collector does not read, and the list was set after that. The provider's tests crashed with `marked free object`.
