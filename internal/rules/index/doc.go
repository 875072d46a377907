// Package index is the pool's shared record of who holds which sky. Every node has a copy, and
// applies the same log of commands to it. docs/design/index.md states its rules for users.
//
// An [Entry] is one version of a reservation, a restriction or a hazard. A [Command] comes from
// one provider, which the code calls its party. Applying it gives a [Verdict], and a [Change]
// for each entry that it writes. Commands are applied one at a time, in the log's order. That
// is the ordered step: every later command waits for it, so it does as little as it can.
//
// # Invariants
//
//   - A verdict depends only on the command and on the state at its place in the log. There is
//     no I/O and no clock: time itself comes in the log (time.go). Nothing depends on when
//     Prepare ran, on map order or on the shape of a tree.
//   - No two reservations of one priority overlap. [Entry.Excludes] has the exceptions, which are
//     for standard intents under plain overlap, and [Index.Verify] checks it.
//   - Any bytes are safe as a command, and the work that one may do in the ordered step is bounded.
//   - Only the ordered step changes the state. Entries are immutable, and reads may run anywhere.
//   - Nothing private is stored.
//
// # How a flight is cleared
//
// The operator's node encodes a [Commit] (command.go, encoding.go) and proposes it to the log.
// Every node then takes it through two calls.
//
// [Index.Prepare] runs on any goroutine, ahead of the command's turn, and changes no state:
//
//  1. It decodes the command, and adds up its toll: a price that follows from its bytes alone.
//     If the provider seems unable to pay, the rest is left until its turn (toll.go).
//  2. It makes a survey: a search for the entries that the plan overlaps (survey.go). If one
//     blocks it (rivalry.go), the survey tries any other plans that the commit offers
//     (choice.go), and looks for the earliest clear delay in its window (window.go).
//
// [Index.Apply] is the ordered step:
//
//  3. The provider pays the toll, or the verdict is TooFast.
//  4. The sender must be a member, and the fence must let the command pass. That drops a
//     delayed try whose retry has been answered (fence.go). Its node must have checked the provider's latest bylaws (bylaws.go).
//  5. A nearby standard intent that will be overdue by the time of the answer gets its hazard now
//     (foresight.go). Then come the checks that need no search (commit_checks.go).
//  6. The survey is compared with the plans that have come or gone since it was made
//     (recent.go), or made again if that is not enough. A meter limits this work (budget.go).
//  7. The commit is Refused if an entry or a drone's place blocks the plan, if its key lacks the token of
//     anything that it overlaps, or if it enters a closed region. It is Deferred while a higher priority
//     has a claim on the place. Otherwise, if its provider is within its quotas, the entry is
//     written with a new token (commit.go, state.go).
//
// The node that proposed the commit gives its own verdict to the operator.
//
// A search that is too much for the meter in step 6 makes the verdict Costly, which is no refusal.
// The node then judges the plan alone ([Reader.Check]). If it is clear, the node sends it again,
// from a later delay or to take a ticket. Every node surveys a ticket's plan in the background,
// and once a majority has finished, the commit is sent once more and judged from that (ticket.go).
//
// # How a query is answered
//
// Reads show the local copy and never enter the log, so take a replica barrier first if they must
// be fresh. [Index.QueryInto] searches the spatial index, which trails the ordered step (sky.go).
// It adds the plans that have come since and drops those that have gone, so that a page shows
// one moment (query.go). A [Reader] makes dry runs, and finds keys and flags.
//
// # The rest
//
//   - After the clearance: lifecycle.go, custody.go, giveback.go, seal.go and expiry.go.
//   - Drones in the air: place.go, then report.go, sight.go, hearing.go, source.go, place_blocks.go and pass.go.
//   - Whether a drone is up, and what that excuses: footing.go, leeway.go, takeoff.go, way_out.go and way_out_room.go.
//   - Their states and hazards: aloft.go, then alarm.go, drawn.go, pads.go, declare.go, reach.go and redate.go.
//   - A provider's limits: rate.go on writes, toll.go on the size of commands, budget.go on
//     searches, shares.go on alarms and expiry, and account.go and quota.go on what it holds.
//   - The charter, closed regions, restrictions and ids: rules.go, departed.go, notice.go and deeds.go.
//   - Editions of geozones: sheaves.go, switch.go, instalments.go and sets.go.
//   - What the ASTM F3548 registry, which wraps the index, needs of it: learn.go and offnominal.go.
//   - Observers, checkpoints and old logs: changes.go, dates.go, hash.go, snapshot.go and editions.go.
package index
