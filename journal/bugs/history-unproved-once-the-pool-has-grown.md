# History is never proved again once the pool has grown

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Two survivors founded a successor and admitted two more providers. Minutes that had been proved said `proved: false` for good.

**Cause.** A node signed a fetched page only if that was settled or had a lapsed signature, so a newcomer never did.

**Fix.** A node also signs a page from an earlier charter whose signatures are too few for the present one. Such a page keeps its earlier version until it has a majority, so that each later newcomer signs too. Signing every fetched page would be simpler, but would turn each page that two providers signed into a proof, even in a pool that has not changed.

**Cost.** A newcomer's signature vouches only that two providers signed the page. Minutes that a lone founder signed are still taken by nobody.

**Test.** `TestHistoryStaysProvedOnceThePoolHasGrown`, `TestKnownIssueALoneProvidersHistoryIsUnprovedOnceOthersJoin`.
