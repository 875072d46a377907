package check

// This file judges one flight's request that has raced a change by its own provider: a ground stop, a pad or a shift.

import (
	"fmt"
	"time"
)

// Race is what the two callers saw.
type Race struct {
	// Rule names the change, which stood from its answer until the request had its own.
	Rule string
	// Granted says that the request got a success, whose plan begins at Start.
	Granted bool
	Start   time.Time
	// Awaited says that a read after the change's answer showed no sign of the request.
	Awaited bool
	// Barred, unless it is zero, is a start that the change had ruled out before the request was sent.
	Barred time.Time
}

// JudgeRace returns the rule that was broken, or nil.
func JudgeRace(r Race) *Violation {
	switch {
	case !r.Granted:
		return nil
	case r.Awaited:
		return &Violation{Bylaws, fmt.Sprintf("a request landed after %s had been answered", r.Rule)}
	case !r.Barred.IsZero() && r.Start.Equal(r.Barred):
		return &Violation{Bylaws, fmt.Sprintf("a pilot was told to take off at %v, after %s had ruled that out", r.Start, r.Rule)}
	}
	return nil
}
