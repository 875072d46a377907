# The repeat of a postponement dropped the flight's route

**Found by.** A tester of clients, in 2 of 158 random sequences of changes.

**How it showed.** A route was postponed by sending its volumes later. That request was repeated with no `If-Match` and got 200. Seconds later the mission gave 404.

**Cause.** The repeat saved a later draft of the same version with no route, and the sweep keeps only the latest.

**Fix.** A repeat's draft takes the routes that its version has.

**Cost.** One scan of the book for such a repeat.

**Test.** `provider.TestTheRepeatOfAPostponementKeepsItsRoute`.
