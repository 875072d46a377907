# One late report gives a parked drone a hazard

**Found by.** Independent testing of the fixes for version 7. No release has it.

**How it showed.** A drone named no source, and its link took 0.5 s. One report was held up for 20 s, and came just before the `parked`. A minute later the flight was nonconforming, and its hazard refused a rival.

**Cause.** A late, unnamed place is freed by a report that was made after the last one for that place came. The place may have stood for reports until the present, so no `parked` that took any time was new enough, and no report follows a `parked`.

**Fix.** A parked drone stays down for 5 s, so a `parked` also frees the place if its last report came within that time. That is the manual's limit of 3 s, with 2 s of slack. Comparing with the place's first report alone was rejected by reading: a device with a slow clock may have reported the next take-off since, with no write.

**Cost.** None. A `parked` that is itself over 3 s late still leaves such a place.

**Tests.** `TestAPunctualParkedFreesThePlaceOfALateReport`, and the seeded `TestAParkedDroneKeepsNoPlaceHoweverItsReportsCame`. The seeded test first passed without the fix, because one wide volume stood for every late report. With a route of small volumes, 6 seeds failed.
