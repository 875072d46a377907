package timeline

// This file dates the steps of flags. They are found outside the ordered step, and a node that starts finds them late.

import "sort"

const (
	// foundLate is how long after its change a flag may be found or a step applied, and still be dated by that alone.
	foundLate = 2 * second
	// dateGrain is the least time between two remembered dates, and keptDates is how many are remembered.
	dateGrain = second / 4
	keptDates = 1 << 16
)

// changeDates remembers roughly when the index made its recent changes.
type changeDates struct {
	marks []datedChange
	// through is the last change that was noted.
	through uint64
}

type datedChange struct {
	cursor uint64
	at     int64
}

func (d *changeDates) note(cursor uint64, at int64) {
	d.through = cursor
	if n := len(d.marks); n == 0 || at < d.marks[n-1].at || at >= d.marks[n-1].at+dateGrain {
		d.marks = append(d.marks[max(0, n+1-keptDates):], datedChange{cursor, at})
	}
}

// ofFlag returns the earliest and latest date of a flag that is found at present.
func (d *changeDates) ofFlag(h *heldStep, present int64) (earliest, latest int64) {
	earliest = max(h.entry.StateSince, h.flag.StateSince)
	if after := sort.Search(len(d.marks), func(i int) bool { return d.marks[i].cursor > h.cursor() }); after > 0 {
		earliest = max(earliest, d.marks[after-1].at)
	}
	if beingMade := len(d.marks) > 0 && h.cursor() > d.through; beingMade || present-earliest <= foundLate {
		return present, present
	}
	return earliest, present
}
