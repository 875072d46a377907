# Scripts that first showed a bug, and no longer run as they are

Each bug that independent testing found came with a script that shows it on real processes. This page has those that do not pass unchanged, and why.

## Their set-up no longer applies

A copy of each, changed as the table says, passes with its trigger and without it.

| Script | Why it cannot run | The copy | Test |
|---|---|---|---|
| `admission-passes-to-a-namesake` | An import that lifts or changes zones must [name its edition](naming-an-edition.md), so it gets 428 | Names it | `TestNamesakesAreToldApartByWhatTheyClose` |
| `new-edition-resyncs-every-stream` | The same | Names it | `TestABurstOfLargePlansFarAwayCostsNoReaderAResync` |
| `import-retried-after-429-undoes-a-change-by-hand`, and the control of `late-keyed-lift-undoes-a-newer-edition` | The same, and a change by hand must name the zone's token | Names both | See [its page](bugs/late-change-by-hand-undoes-an-edition.md) |
| `restore-revives-a-revoked-pass` | It confirms a revoked credential after a restore, which is now refused | Reads the pass before the revocation, and demands 401 for the credential too | `TestACredentialThatWasRevokedSinceItsBackupCannotBeConfirmed` |
| `restore-hides-backed-up-limits` | It changes an operator before the restore, which now gets 503 | Demands that 503, and makes the change afterwards | `TestAClosedBookRefusesEveryCallerOnEveryRoute` |
| `activated-flight-gets-no-news-after-a-crash`, `unanswered-filings-never-count-against-the-limit` | They need a flight that is cleared with no name, and [the name is now saved first](name-before-commit.md) | Leaves out that demand. No such flight is cleared | `TestAFilingWhoseHoldIsSavedAndWhoseDraftIsNotTakesNoSky` |
| `bridge-ends-a-plan-that-it-never-read`, `slow-fixes-keep-a-landed-drone-airborne` | They expect the bridge to end a flight, which it [no longer guesses](last-landing.md) | Gives `--landings 1` | `TestAChangedPlanIsNotEnded`, `TestSlowFixesAreAskedForAndUndoNoLanding` |

## They show a known issue

| Script | `TestKnownIssue`… |
|---|---|
| `kb1-two-flights-one-sky` | `ALiarAndACutClearOneSkyTwiceAsMajority` |
| `kb3-late-plain-writes` | `ALatePlainWriteLandsIfItsConnectionStaysOpen` |
| `kb29-three-seats-die` | `ThreeDeadSeatsStopThePool` |
| `certified-only-two-nodes`, `certified-only-cost` | `UnderCertifiedOnlyTwoDeadSeatsStopThePool` |
| `pool-power-cut-with-a-seat-gone` | `ASeatThatStaysDownAfterAPowerCutStopsThePool` |
| `power-cut-soon-after-a-provider-goes-stops-the-pool` | `RebootsSoonAfterAProviderHasGoneStopThePool` |

## After pool version 6

| Script | Why it no longer runs as it is | What shows its case |
|---|---|---|
| `landed-drone-gets-a-hazard-when-its-node-dies` | Its drone says `ground` once or twice, and silence after that now [raises the alarm](sources-and-parked.md) | A copy that says `parked` passes both ways |
| `stop-that-waits-for-a-pilot-takes-no-time` | It lands away from home with no ground, which is [refused](bugs/routes-assumed-what-they-were-not-told.md) | A copy that gives the ground passes both ways |
| `declared-hazard-misses-a-punctual-drone`, `check-calls-a-route-through-a-restriction-clear` | Their routes name no surface | Copies that give `above` pass. The first was taken for a regression: it gets 400 as it files, and its copy finds the hazard over the drone both ways |
| `drone-under-a-restriction-gets-no-way-out`, `postponed-flight-is-activated-into-a-restriction` | Their lines do not say `takes_off` and `lands` | Copies that say `false` pass |
| `whole-kmz-is-told-to-use-the-whole-kmz` | Its mission lands away from home with no ground | A copy that gives the ground passes both ways |
| The control of `refusal-of-a-kml-advises-what-is-refused` | It follows the advice with a line above the ground, which must now say `takes_off` and `lands` too | A copy that says `false` passes |
| `long-queued-order-cannot-be-refiled`, `refiled-orders-depart-in-the-past`, `revoke-gives-up-after-8-s` | They read pages of the manual that have moved into folders | They pass unchanged beside links at the old paths |
| `bridge-ends-a-plan-that-it-never-read`, `slow-fixes-keep-a-landed-drone-airborne` | The bridge ends no flight | The tests of `internal/mavlink` |
| `one-leaver-stops-every-rival-after-a-restart` | One provider founds a successor by itself, which is [refused without `--alone`](two-notices.md) | A copy that gives it passes both ways |

In an earlier run, 21 of the 22 scripts of this release's bugs passed, and 19 of their controls. Of the 356 for earlier bugs, 346 passed. The table has all the rest. [The last check](last-check.md#on-the-final-build) has the counts of the final build. One of the 346, `timeline-misses-a-flag-just-acknowledged`, needed a second run, since its pool had not started within a minute at a load average near 200. Why it had not was not found.
