// Package removals searches for a run in which a removal that the earlier seats never certified lets one
// lying provider undo or contradict a certified entry. The rule is that of core/commit_forfeit.go.
//
// Only the sets of providers that take each step matter, so the search tries every choice of those. The liar is in
// every set. Removals that follow each other count as one, since a node judges each against the last certified seats.
//
// Not modelled: seats that move meanwhile (package moves has those), and newcomers.
package removals

import (
	"fmt"
	"math/bits"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// set holds providers as bits.
type set uint16

const liar set = 1

// choose returns each set of so many of these providers that includes the liar.
func (s set) choose(count int) (all []set) {
	for some := range s + 1 {
		if some&s == some && some&liar != 0 && bits.OnesCount16(uint16(some)) == count {
			all = append(all, some)
		}
	}
	return all
}

// Search supposes that those who stay of n providers certify their removal of the rest. The error tells a run that breaks the promise.
func Search(staying, n int) error {
	everyone, stay := set(1)<<n-1, set(1)<<staying-1
	for _, droppers := range stay.choose(ledger.Majority(n)) {
		// A leader whose log lacks the change needs a majority in which no honest seat has taken it.
		for _, electors := range (everyone&^droppers | liar).choose(ledger.Majority(n)) {
			story := fmt.Sprintf("%0*b drop the seats, and %0*b elect a leader without that", n, droppers, n, electors)
			if staying == ledger.Majority(n) {
				return fmt.Errorf("%s. Those remove the others in the same way, and both sides certify", story)
			}
			for _, holders := range everyone.choose(ledger.Certifying(n)) {
				for _, voters := range stay.choose(ledger.Majority(staying)) {
					if voters&holders == liar {
						return fmt.Errorf("%s. Then %0*b certify an entry, and %0*b elect a leader that lacks it", story, n, holders, n, voters)
					}
				}
			}
		}
	}
	return nil
}
