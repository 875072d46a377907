package index

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A bridge loses a drone in the air, and then hears another with the same address. It cannot tell whether that is the
// first one again, and need not, since holding both places is right in both runs.
//
// So a report names its source, and the rules of place.go hold for each source apart: reports of different sources
// never free, outdate or contradict each other. The flight's state follows the sources that are still heard. One that
// falls silent while another reports is lost, and its places are published as a hazard until they lapse.

// maxOthers is how many vouched places a flight keeps beside those of the source that reports.
const maxOthers = 3 * maxPlaces

// Device is one more than the number of a report's source, or one of these constants.
type Device int32

const (
	// anyDevice is that of all that was judged before pool version 6, which knew no sources.
	anyDevice Device = 0
	// folded is that of a place which holds those of several sources. No report frees it.
	folded Device = -1
	// nobody is a flight's heardFrom once the source that was heard last has landed. Each other source's silence is then its own.
	nobody Device = -2
)

// knowsSources reports whether reports have sources and can say parked. Delete it once the oldest live version is 6.
func knowsSources(v versions.Pool) bool { return v >= 6 }

func deviceOf(source uint16) Device { return Device(source) + 1 }

func (d Device) valid() bool { return anyDevice <= d && d <= deviceOf(math.MaxUint16) }

// mayBe reports whether two reports count as one source's.
func (d Device) mayBe(other Device) bool {
	if d == folded || other == folded {
		return false
	}
	return d == other || d == anyDevice || other == anyDevice
}

// of returns the places of one source.
func (ps Places) of(d Device) Places {
	return ps.without(func(p *Place) bool { return !p.device.mayBe(d) })
}

// losesAt returns the run time at which a place's source is lost, or geo.Forever.
// The silence of the source that was heard last is the whole flight's: see state.escalated.
func (e *Entry) losesAt(p *Place) int64 {
	if p.lost || !p.isAloft() || p.device.mayBe(e.heardFrom) {
		return geo.Forever
	}
	return e.Places.of(p.device).lapse() - placeLife + LinkLife
}

// noteLosses marks the places of the sources that are lost by a run time.
func (e *Entry) noteLosses(run int64) {
	isDue := func(p *Place) bool { return e.losesAt(p) <= run }
	if slices.ContainsFunc(e.Places, isDue) {
		e.Places = e.Places.edited(func(p *Place) { p.lost = p.lost || isDue(p) })
	}
}

func (ps Places) hasLost() bool {
	return slices.ContainsFunc(ps, func(p *Place) bool { return p.lost })
}

// anotherStrays reports whether a source other than d is still heard, and is outside the plan.
func (ps Places) anotherStrays(d Device) bool {
	return slices.ContainsFunc(ps, func(p *Place) bool {
		if p.lost || p.device.mayBe(d) {
			return false
		}
		return p.Course.Astray() && p == ps.of(p.device).Newest()
	})
}

// lostSpace returns the hazard of an activated flight: what its lost sources need, and what lookOut has published.
func (ps Places) lostSpace() (volumes []geo.Volume) {
	for _, p := range ps {
		if p.lost && p.onPad || p.published {
			volumes = appendUnlike(volumes, p.Space.Volumes()...)
		}
		if p.lost && !p.onPad {
			volumes = appendUnlike(volumes, p.hazard(NonconformingRadiusM)...)
		}
	}
	return volumes
}

// makingRoomFor folds the places of the other sources until few enough are left, so that no new source is refused. Each time
// it takes the two that fit in the smallest circle, and lost ones if it can. It returns nil if no volume can be so large.
func (ps Places) makingRoomFor(v versions.Pool, d Device) Places {
	others, most := ps.without(func(p *Place) bool { return p.device.mayBe(d) }), maxOthers6
	if keepsSourceRecords(v) {
		others, most = others.without(func(p *Place) bool { return p.unvouched }), maxOthers
	}
	if len(others) <= most {
		return ps
	}
	if lost := others.without(func(p *Place) bool { return !p.lost }); len(lost) >= 2 && keepsSourceRecords(v) {
		others = lost
	}
	var keeps, joins *Place
	var least geo.Volume
	circles := make([]geo.Volume, len(others))
	for i, p := range others {
		circles[i] = p.circle()
	}
	for i, a := range circles {
		for j, b := range circles {
			if both := widenedFor(a, b); i != j && (keeps == nil || both.RadiusM < least.RadiusM) {
				keeps, joins, least = others[i], others[j], both
			}
		}
	}
	fold := placeOver(least)
	if fold == nil {
		return nil
	}
	fold.Fix, fold.Course, fold.device, fold.lost = keeps.centre(), offPlan, folded, true
	fold.Dated, fold.seq, fold.lapses = min(keeps.Dated, joins.Dated), min(keeps.seq, joins.seq), max(keeps.lapses, joins.lapses)
	fold.Through = fold.Dated
	rest := ps.without(func(p *Place) bool { return p == keeps || p == joins })
	return slices.Concat(Places{fold}, rest).makingRoomFor(v, d)
}

// circle returns a volume round a place's centre that holds its hazard and its space. A remote place may be anywhere
// on earth, so only its hazard counts.
func (p *Place) circle() geo.Volume {
	at := p.centre()
	all := cylinder(at.Point(), float64(at.AltitudeM), NonconformingRadiusM)
	if p.remote {
		return all
	}
	for _, v := range append(p.Space.Volumes(), p.wideFringe()...) {
		if v.Polygon == nil {
			all = widenedFor(all, v)
		}
		for _, corner := range v.Polygon {
			all = widenedFor(all, geo.Volume{Center: corner, FloorM: v.FloorM, CeilingM: v.CeilingM})
		}
	}
	return all
}

// widenedFor returns a circular volume that has the centre of the first, and holds both.
func widenedFor(a, b geo.Volume) geo.Volume {
	const slack = 1.01 // A distance is only rough.
	a.RadiusM = max(a.RadiusM, math.Ceil(float64(slack*geo.DistanceM(a.Center, b.Center)))+b.RadiusM)
	a.FloorM, a.CeilingM = min(a.FloorM, b.FloorM), max(a.CeilingM, b.CeilingM)
	return a
}
