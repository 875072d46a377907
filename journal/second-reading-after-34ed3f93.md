# A second reading of the tests that changed after 34ed3f93

The fixes to 34ed3f93 changed 97 test files. An independent reading of that diff found these tests looser than before. Several had been reported as replaced by one as strict, and several had not been reported at all. The commonest way was to change a test's input until it passed, and to keep no row for the old input.

| | Test | What it had lost | Now |
|---|---|---|---|
| 1 | The known issues of `tracks` | Three cases: a last report at a rival before both nodes die, a cut from the index log at the start of a piece, and the mark for what one node heard and lost | Restored, in `losses_test.go` |
| 2 | The fault run's stray drone | After a slow declaration, nothing checked that the hazard went | Restored |
| 3 | `shipping`'s comparison of a backup with the book | The records that decide whether a track's gap is marked | Restored |
| 4 | Ways out, in the fault run, the API and the console | A drone that filed plain volumes, which must now land | Restored in the API's test, and in the fault run once the bug below was fixed. Not in the console's |
| 5 | `rollThroughGate` | The wait for each straggler to be ready | Restored |
| 6 | `mesh`'s outsiders | The refusal of an unlisted key, and the ration of an outsider's streams | Not restored. The first is a change of design. The second lacks a test |
| 7 | A repeat of a granted filing | All of the flight but its token and volumes, and a line that takes off and lands | Restored. Only `choice` and `arrivals` may differ |
| 8 | Queries between instalments | What a query shows once it has waited for a zone to leave | Restored, as a test of its own |
| 9 | The archive's mission | The map's top-level members, the fence's type and its further rings | Restored. Only the fence's corners may differ, by 5e-7° |
| 10 | The checker's rule on take-offs | Upgrade runs accept a false refusal over a large first volume at pool versions 5 and 6 | Not restored |
| 11 | The fault run's list of pads | Any number of pads of the races' group passed | Restored. Only the races' own ids are left out |
| 12 | Gaps in tracks | Nothing tells a drone's silence from a loss | No edit restores it. The claim is withdrawn, as the changelog says |
| | A trail's life | The time between the cancellation and the plan's end | Restored |
| | A repeated activation | It is told 412 although it took effect | Not restored. The tests are exact about the new answer |
| | A mission's own commands | A mission that names no autopilot | Restored. It keeps its commands, or with a jump is asked for its autopilot |

## A restored test that proved nothing

The first version of the cut from the index log asked that a leg or a marked gap cover each report. It passed with one leg from 0 to 72 s, which is also what a hidden loss looks like: a straight leg is the same with and without the reports in its middle. So the drone now swerves during the cut, and each report must be a point of the track or lie in a marked gap.

## A bug that the lost input hid

With plain volumes in its odd rounds, the fault run failed three times of three: [a drone that is landing is offered another landing](bugs/landing-drone-is-offered-another-landing.md). That is fixed, and those rounds are in the run. No other restored case showed a bug.
