# A large page pushed out everyone's oldest history (partly open)

**Found by** a reading of 89deb96, during independent testing.

**How it showed.** On a shelf of 256 KiB that was two thirds full, one provider added a page of over a third. A rival's earlier minute then had no record.

**Cause.** Thinning drops the largest provider's holdings once a sixteenth is left, and looks every 10 s. Pruning removes whole pages once nothing is left, and looks half a second after each page.

**Fix.** Pruning does not count the newest page, so thinning has until the next.

**Cost.** A node may hold one page beyond its limit for that long.

**What is left.** Thinning never touches the present hour, since the next page leans on it. So if the largest provider has nothing older, pruning still takes everyone's oldest pages. A fix must cut a page that stands alone whenever the shelf is full, and has not been tried.

**Test.** `TestOneLargePagePushesOutOnlyItsProvidersHistory`, and `TestKnownIssueARivalThatFillsHistoryWithinAnHourPushesOutEveryones` for the rest.
