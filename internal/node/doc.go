// Package node wires one node together from its folder, and runs it.
//
// [Run] opens the parts in order: the mesh, the book and the index with their logs, the provider
// (open.go), and last the HTTP API (serve.go). It closes them in the opposite order. One such
// opening and closing is a life. The process starts another life when the charter lists a new key
// for the node or a new book for its provider, and when a failed disk takes writes again.
//
// While it runs, one goroutine keeps the mesh, the book's roster and the saved charter in step with
// the charter in the log (members.go, charters.go). A node that is too far behind to know its peers
// asks them for the signed changes that it has missed (changes.go, trail.go).
//
// # Invariants
//
//   - One process at a time runs a folder. folder.go names what is in it.
//   - An empty data folder founds nothing, since it may have lost a log (founding.go).
//   - Settings that are given apart from the folder are only read, and no node runs while they ask for a founding (given.go).
//   - A node takes part only under the key that its charter lists (keys.go).
//   - A node that waits for its disk or its key says so, and proposes nothing (full.go, renewal.go).
//   - A node whose pool has been left for a successor never runs again (succession.go).
package node
