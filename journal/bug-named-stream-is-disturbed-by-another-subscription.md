# A stream that named its subscription got a resync for another

Found by independent testing of subscriptions.

**How it showed.** In a quiet pool an operator made a subscription, queried, deleted another, and opened a stream from the query's cursor. It got `resync`.

**Cause.** The subscription and the query had the same place in the index's order, so the node could not tell which came first.

**Fix.** A subscription's origin names its operator's latest mark. A query that saw that mark came after every loss of the id's area.

**What is left.** If other areas go both before and after the query, with no change in the pool since the subscription was put, the stream still gets a needless `resync`. Marks in a strict order would cure that, but each would need a condition on the last, so an operator's concurrent moves would starve each other. That was not built.

**Test.** `TestANamedStreamInAQuietPoolIsToldOnlyOfItsOwnLosses`, and `TestKnownIssueLossesOnBothSidesOfAQueryDisturbANamedStream` for the rest.
