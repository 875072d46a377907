// Package index is the pool's shared record of who holds which sky: a
// deterministic state machine with no I/O and no clock. docs/index.md has the rules.
//
// A command is judged in two steps. Prepare runs on any goroutine, before the
// command is ordered, and does the costly work: decoding, and the search for
// overlaps. Apply runs in log order and checks only what has changed since.
// A verdict depends on the command and on the state at Apply, and never on
// when Prepare ran, on map order or on the shape of a tree.
//
// Reads may run on any goroutine. They show the local copy: take a replica
// barrier first if they must be fresh.
package index
