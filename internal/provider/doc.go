// Package provider serves one provider's operators at one node. It clears their flights,
// sees each through its life, and does the provider's share of watching rivals' drones.
// docs/reference/glossary.md defines its words.
//
// It works between two replicated logs. The index is the whole pool's: it holds every
// reservation, and it alone decides who may fly where. The book is this provider's: it
// holds what rivals must not see, such as a flight's name and details. A node has a copy
// of each, which may be behind. A barrier waits until a copy shows all that was
// acknowledged before the barrier began.
//
// # A clearance
//
// Package api has checked the credential (package access) and read the plan. It calls File
// (clear.go), which takes these steps.
//
//  1. It derives the reservation's id from the operator's name for the flight, and a
//     fingerprint from the request, both with the provider's secret (package secret). Every
//     sibling derives the same, so a repeat is recognised at any of them.
//  2. It counts the plan against the operator's limits (package usage). That takes a write of the book only near
//     a limit, or if the operator has filed nothing at this node of late. The write goes beside the next step's.
//  3. It makes an attempt. It saves the flight's name and details in the book as a draft (package records).
//     Only a change that keeps the details does not wait for that (details.go). It then looks up in its own copy
//     of the index the tokens of all that the plan overlaps, and proposes a commit with them to the pool's
//     log (packages writes and attempts). It takes no barrier of the index first.
//  4. Every node applies the commit at the same place in the log, and the index gives each
//     the same verdict. That verdict is the decision. If it says only "not this attempt",
//     as when this node's copy lacked a token, step 3 is repeated. A plan that is too much
//     work to judge at once takes a longer way (writes/costly.go).
//  5. If the plan is refused, the answer lists what is in its way (refusal.go). The draft
//     never counts, and is swept away later (upkeep.go).
//  6. If it is cleared, File waits for the book to save the draft. It then sees whether the
//     clearance is certified, so that no one provider can undo it. If it is
//     not, the book first records what the operator is being told (package undone).
//
// So once its credential is checked, a certified clearance takes one round of the book and one of the pool.
// One that has only a majority takes a second round of the book.
//
// # A read
//
// A read proposes no command. It takes a barrier (Fresh, in package logs), and then looks
// at this node's copy. Package api answers a query so. A read of a flight adds its details
// from the book (read.go).
//
// # Invariants
//
//   - Only the index holds a live flight's state. A draft counts only while the index
//     holds its fingerprint, so the two logs need no transaction between them.
//   - A clearance is answered only once both logs have it.
//   - Nothing private enters the index. An id or a fingerprint tells a rival nothing of the flight.
//   - A closed flight's id cannot be used again within the retention period. The index keeps
//     its last version, a tombstone, until the book's archive has it (upkeep.go).
//   - If a write may have taken effect and its verdict is not known, the error is a 504,
//     and repeating the request finds the outcome (package fail).
//   - Every background duty is safe when several nodes do it at once.
//
// Every request returns when its context ends, so give each a deadline. Errors are of
// type *Error. Times are Unix microseconds.
//
// # The other files
//
//	On the ground   flight.go, raw.go, advice.go
//	In the air      conformance.go, handoff.go, custody.go
//	Flags           tracker.go, tracker_turns.go, tracker_stale.go, tracker_slow.go
//	Authorities     writer.go, through which package restrictions writes
//	The provider    oversight.go, subjects_cancel.go, governance.go, clock.go, restore.go
//
// # The parts
//
// A Provider has these as fields, and callers use them directly. None imports this package.
//
//	Access     who may call: credentials, logins, operators and the nodes' settings
//	Writes     seeing a write through the pool's log, and recognising a repeat
//	Reports    drones' positions
//	Passes     the passes with which drones report
//	Undone     how far an answer can be relied on, and what the pool has undone
//	Usage      what each operator holds, and its limits
//	News       where each notable flight stands, for event streams
//	Timelines  the steps of each flight
//	Backups    saving and restoring the book
//
// Two more serve only the provider: package lookup finds its flights, and package seals takes back passes.
package provider
