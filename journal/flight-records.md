# Saving details beside the commit, and sweeping up after it

## The problem

A clearance is one round of agreement only if the book write runs beside the index commit. Then either can succeed alone, refused plans leave records behind, and whatever deletes those can race a retry of the same request. Acknowledged details must never be lost. A new flight has since come to [wait for its record](name-before-commit.md).

## Options

Only the last was built. The others were dropped on the argument given, with no measurement.

| Layout | Why not |
|---|---|
| One record for each flight, written after the verdict | Two rounds in a row, and a crash between them loses details for a plan in force |
| One record for each (id, fingerprint), deleted if the index does not hold it | The sweep finds a refused plan's record dead. The operator repeats the request and is cleared. The delayed delete then removes acknowledged details |
| The same, with the attempt's basis in the value and a conditional delete | Two attempts' writes can be reordered in the book, leaving the older basis. The sweep then takes the record for dead while the newer commit can still land |
| One record for each (id, fingerprint, basis) | Chosen |

No attempt overwrites another's record. The index refuses for ever a command whose basis is below its floor, so "below the floor, and not the version in force" stays true of that attempt, and the delete needs no condition, lease or single sweeper. The price is a book write for each retry inside the node, and a seek instead of a point read for `GET`.

Archiving first moved the details along with the tombstone. That was dropped before it ran: a flight can be cancelled and archived while its details are still on their way, and the `PUT` is acknowledged after that. The sweep now moves them, whenever it meets them.

## Do the tests notice?

Each guard was removed in turn, and the package's tests run.

| Removed | Caught by |
|---|---|
| The basis in the key (made zero) | `TestALateSweepSparesARetry`, `TestASweepSparesAnAttemptThatCanStillLand` |
| The sweep's look at the floor | `TestASweepSparesAnAttemptThatCanStillLand` |
| Waiting for the book | `TestNoFlightIsClearedBeforeTheBookHasItsName`, `TestAcknowledgedDetailsSurviveAnySchedule` |
| The archive mark in a commit | `TestAStaleNodeGivesNoStaleAnswer` |
| The index barrier, or the book barrier | `TestAStaleNodeGivesNoStaleAnswer`, `TestListing`, `TestAcknowledgedDetailsSurviveAnySchedule` |
| The sweep's look at the archive mark | At first nothing. Now `TestADeposedLeadersUpkeepDoesNoHarm` |
| Stopping when the client has left | At first nothing: the test superseded every attempt, so none could land anyway. Now `TestNothingIsProposedOnceTheClientHasLeft` |
| Abandoning a sweep if the index was emptied during it | Nothing. The window is inside one scan, and the tests have no hook there |

The random schedules did not find the sweep's races in the four seeds of a normal run. The scripted tests did.

## Cost

`BenchmarkChange`, a plan of ten volumes on one node with no HTTP, network or disk, on a heavily loaded 32-core Xeon: 62 µs and 56 allocations. About 23 µs of that is the index and the book applying it, and 23 µs the pass's Ed25519 signature. Signing only for flights that cross a border would save under 0.03 of a core over the whole pool at peak, so every flight gets a pass.

In a 20 s profile of one seat under `airpact bench handoff`, `File` took 3.0% of the node's CPU, the tracker 0.3%, and finding refusals' earliest delays 0.3%.

A closed flight of ten four-cornered volumes with 200 bytes of details keeps 1,482 bytes in the book. The book is bounded by retention and is not flat: at 12,000 flights a day, 30 days come to about 530 MB for a provider, all of it in each snapshot.
