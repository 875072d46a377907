# Parallel ground stops passed their limit, and then none could be extended

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A provider with 60 stops made 30 more at once, and ended with over 64. Replacing any of them then got 400.

**Cause.** Each put counted the stops in its node's copy of the book, with no condition on that count. The limit bound replacements too.

**Fix.** A put that adds a stop has the condition `Fewer`, as a subscription's has. One that replaces a stop is never refused for the limit.

**Cost.** None.

**Test.** `api.TestParallelGroundStopsKeepToTheirLimitAndCanBeExtended`.
