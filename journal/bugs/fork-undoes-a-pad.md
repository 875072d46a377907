# A fork undid a pad, and nothing said so

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A provider registered a pad on the side of a fork that lost. The pad was then simply not listed, and a rival booked it for a day.

**Cause.** The registration left no note of its `majority` answer, as terms do.

**Fix.** Once the book is at pool version 7, a `majority` registration or removal leaves a note with all that the pad says. The provider's own list of pads names each whose note the log does not bear out, in `undone`, and its node logs the loss. Writing the pad again lifts that.

**Cost.** Nothing in a healthy pool. Otherwise one write of the book, and a registration gets 504 if the book is down too. As with terms, a restore can bring back a flag that had been lifted.

**Test.** `TestAnUndonePadIsListedUntilItIsWrittenAgain`.
