// Package model holds two models for the spin model checker, and the test that runs
// them: return.pml for safe return, and founding.pml for whom a returning seat must
// ask. It has no Go code of its own. The folder rivals models a lying provider.
package model
