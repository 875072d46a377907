# A plan whose search outlasted a request was never cleared

**Found by.** A reading of the journal, which stated the limit.

**How it showed.** 4,000 rings beside 6,000 others got 429 on each of nine tries in 45 s.

**Cause.** The plan's own node searched alone until the request ended, and so never took a ticket. A ticket lasted only 5 s, and a repeat that asked first for an earlier delay dropped it.

**Fix.** A node that has searched for four fifths of the time left takes a ticket. That lasts a minute, and gives way only to another ticket for its id. The same plan then cleared on its fourth try, after 19 s, in one run on a busy machine. A provider's searches still have half a core, one at a time, so a long one delays its others.

**What is left.** A search of over about 30 s outlasts its ticket: 24,000 neighbouring rings did. A ticket with no end would let one plan keep its provider's turn, and hold up for as long any node that lacks the result when it is used. A plan with a window also needs its own node to find the delay within one request, unless it is clear as asked.

**Test.** `TestARepeatUsesTheSearchThatOutlastedItsFirstTry`, and the rings on real processes for the node's own search, which takes no simulated time. `TestKnownIssueAPlanWhoseSearchOutlastsItsTicketIsNeverCleared` shows the rest.
