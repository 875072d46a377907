// Package model holds models for the spin model checker, and the test that runs them. It has no
// Go code of its own. Each model opens with what it checks:
//
//	return.pml    when a seat whose disk may have gone back votes again
//	founding.pml  whom that seat must hear from, once seats have moved
//	absent.pml    whom it may go without
//	departed.pml  when it may go without a seat whose node has left the roster
//	late.pml      when rebooted seats may commit such a departure by what their disks hold
//	away.pml      why four providers wait after a power cut, if the fifth has only just gone
//	farewell.pml  how siblings vouch for a seat that stopped cleanly
//	tenures.pml   who turns away a machine that a seat has left behind
//	move.pml      a seat that moves while leaders change
//
// The folder rivals models a lying provider, moves one that hides the moves of seats, and removals one that hides a removal.
// The folder splits models which of two pools stops.
package model
