# A window missed the earliest delay past sixteen visits to a region

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A shuttle visited a region 24 times, and one closure met the 20th visit. A delay of two minutes was clear, and a window of ten was refused.

**Cause.** Visits past the sixteenth counted as one, so that 256 closures make at most 4,096 ranges of delay.

**Fix.** From pool version 7 the same 4,096 ranges are shared among the closures that are in reach. With one closure, every visit of any plan counts.

**Cost.** The worst case is as it was. A plan whose visits times closures pass that bound can still get a later delay, or a refusal. Removing the bound would let one filing make the ordered step sort about a million ranges.

**Test.** `index.TestAWindowGetsTheEarliestDelayPastSixteenStays`.
