# Promises that the manual had weakened

A reading of the manual of 89deb96 found 48 places where it promised less than an earlier release's. A weaker promise is no fix, so each was judged again. The verdicts come from reading today's manual, changelog and journal, and only the tests that are named show a case.

- **Restored:** the earlier promise holds again. "(gate)" means from pool version 5.
- **Listed:** it is still broken, and the README has it. A test's full name begins with `TestKnownIssue`.
- **Price:** a real fix costs a wait, a refusal or a step, and gives no wrong answer.

| Subject | Verdict | Why, or the test |
|---|---|---|
| Old disks at every mirror | Restored | A recovery waits for every seat |
| Service with two providers down | Restored (gate) | Seats give no notices |
| `certified` after dead providers are removed | Price | Too few providers cannot truly certify a removal. The forfeit must now be asked for |
| A new plan that leaves its drone | Price | The drone keeps its place whatever the plan, and its next report brings a hazard |
| Passes, credentials and subscriptions after a restore | Price; listed | Kept passes included revoked ones. An old pass still keeps its drone's place (gate). `ARestoreCutsEverySubscriptionShort` |
| Restoring into a book that is in use | Restored for details | The index proves which details are current. Nothing proves that of any other record |
| A book that lacks a node and the pool | Restored for revocations (gate); price | Other writes wait, since only the pool can witness a change of holders |
| A book's durability beside a liar | Listed | `ALiarAndAnOldDiskBesideAnAbsentNodeLoseABooksWrites` |
| A silent provider's seat | Listed | `RebootsSoonAfterAProviderHasGoneStopThePool`, `ASeatThatRebootsAsAProviderStopsLeavesFourUncertified` |
| Three wrong clocks and overdue drones | Restored with time daemons (gate); listed | `ThreeClocksThatStoodStillHideAnOutage` |
| The hazard of a small excursion | Price | It holds the reported position, and grows after 12 s or 40 m. [The large one](a-drone-keeps-its-place.md) closed the neighbours' sky |
| Which reports keep sky | Price; listed | A place stands for the reports that are not logged. One that a slower clock dates keeps its place until the next. `AFalseReportFreesATruePlace` |
| Who can move a drone | Listed | Only a provider that it has shown its pass (gate). `ALiarMisjudgesASignedReport` |
| Ten times the peak | No promise | It is a figure, and the README says that this release has not carried it |
| Switching an edition of geozones | Restored for streams; listed | The pause has since gone: see [instalments](instalments.md) |
| Reports need `time` and `ground` | Price | Without them, a repeat passes for a new position, and a drone that hovers for one that waits |
| What rivals see of a stray, and of a book's nodes | Listed; price | `RivalsSeeEachPositionOfAStray`. The pool must witness holders |
| Time with three providers up | Price; listed | Freeing sky late keeps three wrong clocks from freeing it early. `AClockThatRestartsFastHoldsUpItsRivals`, `ThreeMachinesThatSleepLeaveThePresentBehind` |
| When a hazard begins and ends | Restored in part (gate); price | An activated flight is warned of a drone that lingers. A hazard is renewed at half its life, so five minutes are what is sure |
| Far and rough positions; higher priorities | Restored (gate) | Both keep their sky. The design has always let a higher priority in |
| Operators' limits after a node dies | Listed; price | `ADeadNodesHoldRefusesFilingsNearALimit`. An emergency may pass the limit, so that it need not wait |
| Plans with over 1 s of search | Price | They could not finish in a request. [A 400](doubtful-files.md) replaced a 429 for ever |
| Windows behind a drone's place | Restored (gate) | [The block moves in steps](bugs/window-is-late-behind-a-place.md) for every request alike |
| A report ends a silent flight's `contingent` | Price | Only silence had caused it. A declaration still stands |
| How often a flight gives back | Price | Sky is kept for as long as a report on its way may need it |
| `undone` on a declaration that stands | Restored in part (gate); price | A node that starts from a snapshot can now tell. One that cannot prove it asks for a repeat, and does not guess |
| 503 just after a restart | Price | The node must not judge by an old time |
| An import beside a change by hand | Restored (gate) | It still gets 412, but its sky is closed |
| Standard clients' turns, Down marks and scopes | Price | Turns end starvation, and the standard asks for the 412. |
| History of a stall; old signers | Restored (gate) | `TestHistoryOfAStallDoubtsOnlyTheWriteThatWaited`, `TestHistoryIsProvedAgainOnceItsSignersHaveNewKeys` |
| ID tokens, an issuer's keys, and ending logins | Price; restored | The first two shut out tokens that should not work. Shutting a login out now replaces passes |
| Fewer writes while the pool is behind | Price | It keeps one operator from filling the log's queue |
| Four faults that were newly admitted | Restored; listed | A late report no longer lifts a landed drone (gate), and a forged claim no longer forces `majority`. `APowerCutAsASeatMovesOutlastsTrustDisk`, `ALiveCopyOfALoneNodeTakesAwayClosedFlights` |
| What the checker watches | Restored in part | It watches far drones again. It still cannot place some heights, which is a limit of the rig |
| A hub's 591 flights an hour | No promise | It is a figure. Drones that halt need the larger volumes |
| `certified` that goes back, or does not come | Restored in part; listed | At the node that answered, it no longer goes back after every node is killed. `ASeatThatRebootsAsAProviderStopsLeavesFourUncertified` |
| Repeats that have no name, or are old | Listed | `ARepeatWithNoKeyAppliesAgain`, `AnOrdinaryKeyThatIsForgottenAppliesAgain` |
| An entry that panics | Listed | `ACommandThatPanicsStopsThePoolWhileANodeIsDown` |
| A revocation replaces passes | Price | The revoked credential could have read them |
| Credentials wait to be confirmed after a restore | Price | They may have been revoked since the backup |
| History on a bare majority or in doubt; eight hazards | Price | What a fork can undo must not be proved. A step for every hazard [stalled the tracker](bugs/swarm-stalls-tracker.md) |
| Being told of an undone answer | Restored for imports, terms and [F3548 writes](bugs/undone-intent-is-never-told.md) (gate); listed | `AnUndoneEndAtARivalIsNotFlagged` |
| First come, first served | Listed | `TheLeadersProviderOvertakesAnEarlierRequest` |
| A drone in a region that has closed | Price | One in the air must be able to change its plan. [Flights on the ground](bugs/activated-flight-roams-closed-region.md) lost that freedom |
| The standard's API with no book; its notifications | Price; restored (gate); listed | Suspensions are in the book. A replaced node's posts are sent later. `APostOnItsWayArrivesLate`, `AWithdrawalBeforeANodesFirstSnapshotIsNeverPosted` |
| Changing the charter with the book down | Price | With no book, a node cannot know that a credential was rotated |
| Admissions to zones that share an identifier | Price | They [passed to a namesake](bugs/admission-passes-to-a-namesake.md) |
| Earlier clients and new limits | Price | Each ends a misreading or bounds one operator, and the changelog has its step |
