# One record for each source, and one function that applies a report

## The problem

Independent testing of 34ed3f93 found nine bugs with one cause. Places belonged to sources, but a flight had one landing, one memory of replaced passes, and one silence. A report was also applied by three functions: for an open flight, for a trail, and for a replaced pass. Each pair of features that nobody had tried together lost the drone, or raised a false alarm.

## The design

`hearing.hear` applies every report, at every pool version. It returns one of five effects, and a flight or a trail then works out its hazard from that. From version 7 each source has a `sourceRecord` with its landing, and whether it has shown the present pass. A trail keeps the records whole. When a source was heard needs no field, since its places say so.

These choices were weighed by reading, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When does a replaced pass stop holding places? | At the source's first report with a credential. But a device falls back on its pass when its provider goes down, which is the pass's whole purpose | When that source shows the new pass |
| May a source that was never heard use it? | Always: a thief would pick a new number. Never: the drone may not have taken off | Until some source has shown the new pass |
| What does such a report do to the state? | Giving it a course, so that it raises alarms. A thief could then make a sound flight contingent | It starts a silence if none is running. One from outside the plan is published as a lost source's place is |
| How long does a trail wait? | Until the plan's end, which may be a year away. No quota counts trails | The same, but for at most a day |
| Two devices that name no source | Each client draws a source. Every run of `airpact report` would then be a lost source with a hazard of its own, and programs with no client stay unsafe | A rule in the index: see below |
| Room for other sources' places | Six, so that all fit a declared hazard's 16 volumes. Nothing needed that | 24, and lost places are folded first |

## Reports that name no source

The pure rule is that a report frees an unnamed place only if it was made after that place's report *came*. It is safe, and it punishes the common case. One device whose reports are all 3 s late could not free its last place by saying `parked`, and would get a hazard at every landing.

So the rule has two exceptions, in which one device explains both reports. The second report is within 160 m of the first, or it is as late as the first and within 50 m/s of it. A report that is under 2 s late is trusted as before. What is left is in `docs/assumptions.md`.

A third exception came after a regression: a `parked` that took under 3 s frees the place wherever it lies, since the drone is still down. The first tests missed that, because their reports took no time to come.

## The model

`TestADroneKeepsItsSkyWhateverHappensToItsFlight` flies one drone with up to three sources, whose reports come late, twice and in any order. It stops, strays and outlasts its plan, while the flight is changed, shifted, cancelled, revoked and restored from snapshots. Each source's latest report from the air must refuse a rival, a punctual drone must get no alarm, and a shift must move no drone that is up.

A tester then rolled a pool through the gate under a drone. The gate makes no records, so a source that had been heard before it passed for a stranger. A flight now takes its first records from its places and its landing (`TestASourceThatWasHeardBeforeTheGateIsNoStranger`).

## Costs

- A thief with a revoked pass can block up to eight places near the flight until the drone shows the new pass, or the flight is ended. Before, any logged report shut him out, and the drone with him.
- A revoked pass now moves a cancelled flight's hazard. `TestARevokedPassClosesNoSkyForACancelledFlight` demanded the opposite, and was replaced by a test that it frees nothing, and stops at the flight's end.
- A flying flight's entry grows by about 20 bytes for each source. Each source logs one more report after a revocation.
