// Package splits searches the ways in which a pool of three to seven can become two, for one after which both go on.
// It is the model of node/parting.go and node/succession.go. See journal/which-side-stops.md.
//
// Each honest provider is on one side, or gone. One liar may vote on both sides, and never says what would stop either.
// Each side may remove the other, found one successor or two, and replace its keys. A successor may move its nodes.
// The cut then heals, and providers
// stop in every order, also several at once. A fork in which neither side has done any of that is left to package core.
package splits
