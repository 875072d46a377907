package witness

// Say that some nodes clear a flight while the rest are down. Power then fails, and some nodes answer a
// recovery. If every node that did both may have an old disk, the recovery sees just what it would see
// had the power failed before that flight. So no design can both clear with the first nodes and resume with the second.

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// harm counts old disks. whole counts the providers that have them at both mirrors.
type harm struct{ seats, mirrors, whole int }

// inBoth returns what must be harmed to hide the flight. Each provider is a word, with a letter for each node that runs, the seat first.
func inBoth(clearing, answering string) (h harm) {
	answers := strings.Fields(answering)
	for i, clears := range strings.Fields(clearing) {
		var mirrors int
		for n := range 3 {
			switch {
			case clears[n] == '-' || answers[i][n] == '-':
			case n == 0:
				h.seats++
			default:
				mirrors++
			}
		}
		h.mirrors, h.whole = h.mirrors+mirrors, h.whole+mirrors/2
	}
	return h
}

func TestWhichOutagesABudgetLetsEnd(t *testing.T) {
	const (
		threeProviders   = "Smm Smm Smm --- ---"
		threeLackAMirror = "Sm- Sm- Sm- --- ---"
		aSeatIsGone      = "-mm Smm Smm Smm Smm"
		aProviderIsGone  = "--- Smm Smm Smm Smm"
	)
	repeat := strings.Repeat
	// Each budget also allows old disks at any minority of seats.
	budgets := []func(harm) bool{
		func(harm) bool { return true },             // all mirrors
		func(h harm) bool { return h.whole <= 2 },   // all mirrors of two providers, and one at each other
		func(h harm) bool { return h.whole <= 1 },   // all mirrors of one provider, and one at each other
		func(h harm) bool { return h.mirrors <= 1 }, // one mirror
	}
	for _, c := range []struct {
		clearing, answering string
		// canEnd has a letter for each budget.
		canEnd string
	}{
		{threeProviders, aSeatIsGone, "nyyy"},
		{threeLackAMirror, aSeatIsGone, "nnny"},
		{threeProviders, aProviderIsGone, "nnyy"},
		{threeLackAMirror, aProviderIsGone, "nnny"},
		{repeat("Smm ", 13) + repeat("--- ", 12), repeat("--- ", 8) + repeat("Smm ", 17), "nyyy"},
	} {
		h, got := inBoth(c.clearing, c.answering), ""
		for _, allows := range budgets {
			if minority := len(strings.Fields(c.clearing)) / 2; h.seats <= minority && allows(h) {
				got += "n"
			} else {
				got += "y"
			}
		}
		require.Equal(t, c.canEnd, got, "clearing with %s, and resuming with %s", c.clearing, c.answering)
	}
}
