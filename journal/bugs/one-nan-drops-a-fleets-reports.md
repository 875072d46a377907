# One drone's NaN dropped a whole fleet's reports

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A hovering drone's course was NaN, as several autopilot libraries give an unknown one. The Go and TypeScript clients then sent none of the up to 1,000 reports in its request. A stray among them got no hazard, and a rival was certified onto it.

**Cause.** Each client encoded a request's reports as one value, so one failure failed all. Python's types refuse a NaN when a report is built, but not when a field is set later. All three also failed the whole call for one pass that was no valid text, since any report's pass may become the request's bearer.

**Fix.** Each report is signed and encoded by itself. One that cannot be gets a result of 400 from the client, with the reason, and the rest are sent.

**The first fix was too narrow.** Independent testing dropped a bulk in Python with a position of `None`, a pass with a space or of 100 kB, and half of a surrogate pair. Each is now refused alone too. A hand-written body that is not valid JSON is still refused whole.

**Not chosen.** Leaving a NaN out, as "not given", would have reported the hovering drone too. But a missing `accuracy_m` means an exact position, so the rule would have needed a list of the fields for which that is safe.

**Cost.** The Go client checks each report's JSON once more as it joins them.

**Tests.** `client.TestAReportThatCannotBeSentCostsTheOthersNothing`, and one of the same name in each package.
