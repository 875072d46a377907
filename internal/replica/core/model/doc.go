// Package model holds return.pml, a model of the safe-return rule for the spin
// model checker, and the test that runs it. It has no Go code of its own.
package model
