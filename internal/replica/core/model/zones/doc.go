// Package zones holds small models of two ways to outlast the loss of a zone. It has tests only.
//
//	placement_test.go  the rules of core/seat_placement.go, which spread the seats over zones
//	siblings_test.go   the design that lost: a provider that votes through two of its three nodes
//	counts_test.go     which sets of dead nodes stop the pool under each design
//
// journal/zones.md has their results, and says why the first was built.
package zones
