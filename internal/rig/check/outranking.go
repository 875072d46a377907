package check

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"
)

// These are the charter's default limits on a plan that outranks others.
const (
	outrankingKm2     = 50
	outrankingTime    = int64(240 * time.Minute / time.Microsecond)
	outrankedFlights  = 100
	emergencyPriority = 100
)

// judgeOutranking checks the limits on a new flight, by the part of it that was still ahead when it was answered.
func (w *worker) judgeOutranking(s *state, c *call) {
	if c.Status != http.StatusCreated || s.priority == 0 || w.options.Shared { // Another pool may have other limits.
		return
	}
	met := w.contactsAhead(s.flight, s.plan, s.delay, c.span(), w.contacts(w.all, s.flight, s.plan, s.delay, c.span()))
	outranked := len(inTheWay(met, c.span(), func(o *state) bool { return o.priority < s.priority }))
	if outranked == 0 {
		return
	}
	ahead := slices.DeleteFunc(slices.Clone(s.plan.Volumes), func(v volume) bool { return v.End+s.delay <= c.Done })
	km2 := 0.0
	for _, v := range slices.CompactFunc(ahead, func(a, b volume) bool { return a.RadiusM == b.RadiusM && slices.Equal(a.Outline, b.Outline) }) {
		km2 += v.km2()
	}
	lasts := s.plan.end + s.delay - max(s.plan.start()+s.delay, c.Done+expirySlack)
	tooMany := outranked > outrankedFlights && s.priority < emergencyPriority
	if km2 > 1.02*outrankingKm2 || lasts > outrankingTime || tooMany {
		w.broke(Outranking, "%d flights were outranked, by %.0f km² for %v, in %v of %v",
			outranked, km2, time.Duration(lasts)*time.Microsecond, c, s.flight.later(c.Done))
	}
}

// km2 is the area on a sphere, and so is right to about one part in a hundred.
func (v *volume) km2() float64 {
	var ring orb.Ring
	for at := range slices.Chunk(v.Outline, 2) {
		ring = append(ring, orb.Point(at))
	}
	return (math.Pi*v.RadiusM*v.RadiusM + geo.Area(ring)) / 1e6
}
