package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
)

// A provider puts 256 pads on one site. If a rival's plan were judged from each, its work would run out, and it would
// be refused for what the pads' owner chose. So pads are first judged together, as one pad as large as their site. A plan
// hides no less from there than from any of them. Only where that is too much is the site judged in quarters.

// judgesPadsTogether reports whether a pool version does so. Delete it once the oldest live version is 7.
func (r *rules) judgesPadsTogether() bool { return r.charter.InForce() >= 7 }

// waysOfSite returns ways of which a volume blocks at least as much as of any of some pads'.
func waysOfSite(pads []*Pad) ways {
	w := waysOf(pads[0])
	for _, pad := range pads[1:] {
		floorM, _ := pad.Space.Altitudes(0)
		w.pad, w.site, w.lowestM, w.highestM = nil, w.site.Union(pad.Space.Box(0)), min(w.lowestM, floorM), max(w.highestM, floorM)
	}
	if w.pad == nil {
		w.spreadM = w.Spread(w.site)
		w.Viewpoint = geo.NewViewpoint(w.site, waysReachM+min(w.spreadM, waysReachM))
	}
	return w
}

// suspects returns those of some pads whose ways may fail a test. The test must fail a site's if it fails any of its pads'.
// It is not asked about a pad alone.
func suspects(pads []*Pad, fails func(site *ways) bool) (left []*Pad) {
	if len(pads) <= 2 {
		return pads
	}
	site := waysOfSite(pads)
	if site.spreadM <= waysReachM && !fails(&site) { // The chart of a wider site is too rough.
		return nil
	}
	for _, quarter := range quartered(pads, site.site) {
		if len(quarter) == len(pads) { // They stand on one spot.
			return pads
		}
		left = append(left, suspects(quarter, fails)...)
	}
	return left
}

// quartered splits some pads by where each lies in a box that holds them all.
func quartered(pads []*Pad, all geo.Box) (quarters [4][]*Pad) {
	for _, pad := range pads {
		own, n := pad.Space.Box(0), 0
		if own.West+own.Width/2-all.West > all.Width/2 {
			n++
		}
		if int64(own.South)+int64(own.North) > int64(all.South)+int64(all.North) {
			n += 2
		}
		quarters[n] = append(quarters[n], pad)
	}
	return quarters
}

// mayLingerBy drops from some pads those by which a plan surely does not linger. It has a meter of its own.
func mayLingerBy(pads []*Pad, p *geo.Plan) []*Pad {
	m := geo.NewMeter(4*freeWork(p) + 2*p.RareWork())
	return suspects(pads, func(site *ways) bool { return site.lingersIn(p, noVolume, m) })
}

// mayHemIn drops from some pads those of whose ways some plans surely block no more than half, after a time.
func mayHemIn(pads []*Pad, plans []*geo.Plan, after int64, m *geo.Meter) []*Pad {
	return suspects(pads, func(site *ways) bool {
		var steps []shareStep
		seen, _ := site.inSight(plans, site.site, m)
		for _, p := range seen {
			steps = site.appendSteps(steps, p, after, func(int) bool { return true }, m)
		}
		return m.Over() || passesHalf(steps)
	})
}

// closedWithinReach returns the pads that are closed to party, and whose ways a plan may block.
func (g *padRegister) closedWithinReach(party string, p *geo.Plan) (pads []*Pad) {
	g.find(p.BoxAround(0, p.Len()).Grown(waysReachM), nil, func(pad *Pad) bool {
		if pad.isClosedTo(party) {
			pads = append(pads, pad)
		}
		return false
	})
	return pads
}
