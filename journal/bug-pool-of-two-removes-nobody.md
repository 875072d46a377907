# A pool of two cannot remove a provider

**Found by.** Independent testing of 89deb96. It is still open.

**How it shows.** The amendment is refused, even with both signatures.

**Cause.** A removed provider's keys are void at once, and dropping its seat takes a majority of the old seats, which is both.

**Why it is left.** Lifting the refusal would stop the pool for good. A sound fix is a removal in two steps, as for a node, which needs a new field of the charter and a new kind of move in the models. That was not tried. The manual now gives two ways round: admit a third first, or found a successor.

**Test.** `TestKnownIssueAPoolOfTwoCannotRemoveAProvider`.
