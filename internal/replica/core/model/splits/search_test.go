package splits

import (
	"fmt"
	"iter"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// set has a bit for each provider.
type set uint8

const liar set = 1

func (s set) count() int { return bits.OnesCount8(uint8(s)) }

// subsets yields all but the empty one.
func (s set) subsets() iter.Seq[set] {
	return func(yield func(set) bool) {
		for sub := s; sub != 0 && yield(sub); {
			sub = (sub - 1) & s
		}
	}
}

// rules are the parts of the design. Each test but the first takes one away, or adds one that was rejected.
type rules struct {
	successorsAsk, carryRemoved, followKeys, patience, visitsShowNotices bool
	// oneWordStopsASuccessor lends a successor the exceptions of a pool that has forfeited.
	oneWordStopsASuccessor bool
}

var built = rules{successorsAsk: true, carryRemoved: true, followKeys: true, patience: true, visitsShowNotices: true}

type side struct {
	members set
	// removed were taken out with a forfeit. behind were left by a successor, and carried were removed before that.
	removed, behind, carried set
	ofThree                  bool
	// founders have given notice under keys that the other side knows.
	founders    set
	hasNewKeys  bool
	isSuccessor bool
	// hasMoved says that the other side knows none of its addresses.
	hasMoved bool
}

func (s side) runs(stopped set) bool { return 2*(s.members&^stopped).count() > s.members.count() }

func (s side) heedsNoticesOf(other side) bool {
	return !s.isSuccessor && (other.founders&s.members).count() > 1
}

// histories returns all that some providers can make of a pool while they are cut off.
func histories(all, group set) (sides []side) {
	found := func(founders, carried, from set, isRekeyed bool) {
		s := side{members: founders, behind: from &^ founders, carried: carried, hasNewKeys: true, isSuccessor: true}
		if !isRekeyed {
			s.founders = founders &^ liar
		}
		sides = append(sides, s)
		if s.members &^= liar; founders&liar != 0 && s.members != 0 { // A second successor sheds the liar.
			s.behind |= liar
			sides = append(sides, s)
		}
	}
	n := all.count()
	if 2*group.count() <= n {
		found(group, 0, all, false)
		return sides
	}
	certifies := group.count() >= min(n, (n+3)/2)
	for _, isRekeyed := range []bool{false, true} {
		sides = append(sides, side{members: all, hasNewKeys: isRekeyed})
		if certifies {
			sides = append(sides, side{members: group, hasNewKeys: isRekeyed})
			continue
		}
		sides = append(sides, side{members: group, removed: all &^ group, ofThree: n == 3, hasNewKeys: isRekeyed})
		found(group, all&^group, group, isRekeyed)
	}
	return sides
}

func (r rules) asks(s side) (asked set) {
	if s.removed != 0 {
		return s.members | s.removed
	}
	if r.successorsAsk {
		asked = s.behind
	}
	if r.carryRemoved {
		asked |= s.carried
	}
	return asked
}

// believes reports whether some providers' word stops a side, of which others are silent.
func (r rules) believes(s side, by, silent set) bool {
	if by &= r.asks(s); by.count() != 1 {
		return by.count() > 1
	}
	mayBeAlone := by&s.removed != 0 || r.oneWordStopsASuccessor && s.isSuccessor
	return mayBeAlone && (s.ofThree || s.members.count() == 3 && silent&s.members != 0)
}

// split is two sides, each with its honest providers.
type split struct {
	sides  [2]side
	honest [2]set
	absent [2]set // those that never vote on that side
}

// stoppers returns the providers that stop at once, and those that first wait for the other side.
func (r rules) stoppers(s split, stopped set) (now, later set) {
	for i, own := range s.sides {
		other, running := s.sides[1-i], s.honest[i]&^stopped
		isShown := !other.hasMoved || r.visitsShowNotices && r.asks(other)&running != 0
		if own.heedsNoticesOf(other) && isShown && s.honest[1-i]&^stopped != 0 {
			now |= running
		}
		by := s.honest[1-i] &^ stopped
		if other.members&^own.members == 0 || other.hasNewKeys && !r.followKeys || other.hasMoved {
			by = 0
		}
		switch {
		case !s.bothRun(stopped) || !r.believes(own, by, stopped|s.absent[i]):
		case r.patience && waitsFor(own, other):
			later |= running
		default:
			now |= running
		}
	}
	return now, later
}

func waitsFor(own, other side) bool {
	switch {
	case !own.isSuccessor:
		return other.isSuccessor
	case (own.members & other.members).count() > 1:
		return true
	case other.members.count() != own.members.count():
		return other.isSuccessor && other.members.count() < own.members.count()
	}
	return other.isSuccessor && other.members > own.members
}

func (s split) bothRun(stopped set) bool {
	for i, own := range s.sides {
		if !own.runs(stopped|s.absent[i]) || s.honest[i]&^stopped == 0 {
			return false
		}
	}
	return true
}

// canLast reports whether some order of stops leaves both sides running for good.
func (r rules) canLast(s split, stopped set) bool {
	if !s.bothRun(stopped) {
		return false
	}
	next, later := r.stoppers(s, stopped)
	if next == 0 {
		next = later
	}
	for some := range next.subsets() {
		if r.canLast(s, stopped|some) {
			return true
		}
	}
	return next == 0
}

// splits yields each split once, up to the honest providers' names.
func splits(yield func(split) bool) {
	span := func(from, count int) set { return set(1<<count-1) << from }
	for n := 3; n <= 7; n++ {
		for a := 1; a < n-1; a++ {
			for b := 1; a+b < n; b++ {
				for lies := range set(4) {
					all, honest := span(0, n), [2]set{span(1, a), span(1+a, b)}
					groups := [2]set{honest[0] | lies&1, honest[1] | lies>>1}
					for _, first := range histories(all, groups[0]) {
						for _, second := range histories(all, groups[1]) {
							isPlainFork := first.members == all && second.members == all
							if !isPlainFork && !yield(split{[2]side{first, second}, honest, [2]set{all &^ groups[0], all &^ groups[1]}}) {
								return
							}
						}
					}
				}
			}
		}
	}
}

// isOneWordAgainstOne reports whether each side has only one honest provider, and neither has forfeited.
// Each then hears just what a liar could say with no split at all, so no rule that counts words can stop either.
func (s split) isOneWordAgainstOne() bool {
	return s.honest[0].count() == 1 && s.honest[1].count() == 1 && s.sides[0].removed|s.sides[1].removed == 0
}

// lasting returns the splits after which both sides can go on.
func (r rules) lasting() (found []string) {
	for s := range splits {
		if !s.isOneWordAgainstOne() && r.canLast(s, 0) {
			found = append(found, fmt.Sprintf("%+v", s))
		}
	}
	return found
}

// liarStopsASoundPool reports whether the liar's word stops a pool that has not forfeited, whoever else is down.
func (r rules) liarStopsASoundPool() bool {
	for s := range splits {
		if own := s.sides[0]; own.removed == 0 && r.believes(own, liar, ^liar) {
			return true
		}
	}
	return false
}

// yieldsAfterAMove counts the splits in which a successor that has moved does not stop a pool that its notices count in.
func (r rules) yieldsAfterAMove() (yields, of int) {
	for s := range splits {
		if s.sides[1].hasMoved = true; s.sides[0].heedsNoticesOf(s.sides[1]) {
			if now, _ := r.stoppers(s, 0); now != s.honest[0] {
				yields++
			}
			of++
		}
	}
	return yields, of
}

func TestASuccessorThatHasMovedStillStopsItsOldPool(t *testing.T) {
	yields, of := built.yieldsAfterAMove()
	require.Zero(t, yields)
	r := built
	r.visitsShowNotices = false
	yields, _ = r.yieldsAfterAMove()
	require.NotZero(t, yields)
	t.Logf("if visits show no notices, it yields after %d of %d splits", yields, of)
}

func TestOneSideStopsAfterEverySplit(t *testing.T) {
	require.Empty(t, built.lasting())
	require.False(t, built.liarStopsASoundPool())
}

func TestEachRuleIsNeeded(t *testing.T) {
	count := 0
	for range splits {
		count++
	}
	for name, r := range map[string]rules{
		"only notices, and questions under the old keys": {},
		"a successor does not ask its old pool":          {carryRemoved: true, followKeys: true, patience: true},
		"a successor forgets who was removed":            {successorsAsk: true, followKeys: true, patience: true},
		"answers count only under the old keys":          {successorsAsk: true, carryRemoved: true, patience: true},
		"neither side waits for the other":               {successorsAsk: true, carryRemoved: true, followKeys: true},
	} {
		found := r.lasting()
		require.NotEmpty(t, found, name)
		t.Logf("%s: both go on after %d of %d splits", name, len(found), count)
	}
}

func TestASuccessorCannotTakeOneWordAsAPoolThatHasForfeitedDoes(t *testing.T) {
	r := built
	r.oneWordStopsASuccessor = true
	require.True(t, r.liarStopsASoundPool())
}
