# A timeline left out a flag that came and went during an outage

**Found by** a reading of 89deb96's manual.

**How it showed.** A provider's nodes were all away while an emergency was filed over its flight, and cancelled. The timeline had no `flagged` step, and no `unrecorded`.

**Cause.** Only the tracker noted flags, and it looks at the sky as it now is.

**Fix.** A node that applies a new restriction, hazard or priority flight over 2 s late looks for its own flights under it, in the ordered step. The step has the key that a prompt node gives it, so a replay adds no second one.

A cause that is moved over a flight is still missed, and is a known issue. After a snapshot a node cannot tell such a move from a flag that already stood, so every restart would show false returns. Marking each live flight `unrecorded` after an outage was not built: no node knows that its siblings were away too.

**Cost.** While a node catches up, each such entry costs a search of at most 2 ms, or 0.2 ms for a hazard. A search that runs out notes nothing more.

**Test.** `TestAFlagThatCameAndWentDuringAnOutageIsShown`, and `TestKnownIssueACauseThatMovesOverAFlightDuringAnOutageLeavesNoStep` for the rest.
