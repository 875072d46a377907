package index

import "github.com/airpact/airpact/internal/rules/space"

// A move is a plan's arrival in the sky, or its departure. Moves are numbered from 1 at each node, so
// the number of the last one says exactly which plans are there. A search notes that number, and is
// later brought up to date from the arrivals since, without being made again.

// recentMoves covers a fifth of a second at 15,000 writes a second.
const recentMoves = 4096

// recent is a ring of the last moves. Move m is at m % recentMoves, and a departure leaves its place blank.
type recent struct {
	lastMove uint64
	// roots hold each plan that arrived, and halos all that a search pays more for because of it.
	roots, halos [recentMoves]space.Bounds
	arrivals     [recentMoves]arrival
	// sketches cover both roots and halos. A node that is behind looks through thousands for each command.
	sketches [recentMoves]space.Sketch
}

type arrival struct {
	slot  *slot
	shape *shape
}

func (r *recent) add(t *slot, sh *shape) {
	r.lastMove++
	t.born = r.lastMove
	at := r.lastMove % recentMoves
	r.roots[at], r.halos[at], r.arrivals[at] = sh.Bounds(), sh.Halo(), arrival{t, sh}
	r.sketches[at] = r.roots[at].Sketch() | r.halos[at].Sketch()
}

// drop notes that t has left.
func (r *recent) drop(t *slot) {
	r.lastMove++
	r.blank(r.lastMove)
	t.died.Store(r.lastMove)
	if r.arrivals[t.born%recentMoves].slot == t {
		r.blank(t.born)
	}
}

func (r *recent) blank(lastMove uint64) {
	at := lastMove % recentMoves
	r.roots[at], r.halos[at], r.arrivals[at], r.sketches[at] = space.Bounds{}, space.Bounds{}, arrival{}, 0
}

// moment is a state of the sky.
type moment struct {
	lastMove uint64
	Position
}

// since appends the plans now in the sky that arrived after lastMove and may meet b, or with
// halo, may add to the cost of a search of b. It returns false if it no longer knows them all.
func (s *state) since(dst []arrival, lastMove uint64, b space.Bounds, halo bool) ([]arrival, moment, bool) {
	s.lockWhole()
	defer s.mu.RUnlock()
	r, now := &s.recent, moment{s.recent.lastMove, s.position()}
	if r.lastMove-lastMove > recentMoves {
		return dst, now, false
	}
	roots := &r.roots
	if halo {
		roots = &r.halos
	}
	sketch := b.Sketch()
	for m := lastMove + 1; m <= r.lastMove; m++ {
		if r.sketches[m%recentMoves].Meets(sketch) && roots[m%recentMoves].Meets(&b) {
			dst = append(dst, r.arrivals[m%recentMoves])
		}
	}
	return dst, now, true
}

// rushed reports whether one of the last few plans to arrive within b was delayed, as in a queue for a pad.
func (s *state) rushed(b space.Bounds) bool {
	const rushMoves = 8
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := &s.recent
	for m := r.lastMove; m > 0 && m+rushMoves > r.lastMove; m-- {
		if r.roots[m%recentMoves].Meets(&b) && r.arrivals[m%recentMoves].slot.entry.Load().Delay > 0 {
			return true
		}
	}
	return false
}
