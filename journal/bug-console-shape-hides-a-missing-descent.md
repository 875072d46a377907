# The console: a plan's shape can hide that it has no descent (partly open)

Found by independent testing of 7a8e08c1 in a browser.

**How it showed.** Two plans that were “Clear aloft only” became “Clear” when delayed: a route of 200 m that stays in the air, and a mission that ends by dropping 30 m to a hover.

**Cause.** A flight stores only volumes, so [the page goes by their shape](bug-console-delay-adds-no-climb.md). The first is one volume, as an area is. The second ends in a column of circles, as a landing on a hill does.

**Fix.** The tab that files a route remembers what it lacks. Any other tab still goes by the shape, so the bug is open there. No rule on shapes can tell these plans from sound ones, and a warning on every delay would tell nothing. A whole fix must store the route's ends with the flight, which changes the book's records and was not tried.

**Cost.** One small entry in the tab's storage for each route filed.

**Test.** `TestConsoleHoldsAtItsEdges/aDelayedShortRouteStaysAloft`, and `TestKnownIssueAnotherTabCallsADelayedShortRouteClear` for what is open.
