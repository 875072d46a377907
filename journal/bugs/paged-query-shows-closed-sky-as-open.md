# A paged query showed closed sky as open

**Found by.** Independent testing of 34ed3f93.

**How it showed.** An edition renamed 12,000 zones between two pages of a query. The pages lacked 2,156 places that both editions closed. Publishing a restriction and lifting another by hand does the same.

**Cause.** Each page is of its own moment, in the order of ids. A new zone with a low id was on no page, and nor was the old one with a high id.

**Fix.** If any restriction has been written since a pass over the ids began, the query goes on with a pass that lists only those. That repeats until a pass fits on one page, or nothing has been written during it. The page's token holds all the state, so any node can serve it.

Refusing the later page would have been shorter, but every client would need a loop, and a busy pool might never let a long query finish. A frozen copy for each query would tie it to one node.

**Cost.** One more scan, if a restriction was written anywhere during a query of several pages. Such a restriction may be listed twice, and the Go client keeps the later. A node of an earlier release refuses the token of such a pass.

**Test.** `api.TestAPagedQueryShowsSkyThatPassesBetweenRestrictionsAsClosed`.
