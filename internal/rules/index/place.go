package index

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// A drone keeps its place until it reports from later.
//
// A report from the air gives its flight a Place: some space, and the last report time that it stands
// for. Only a logged report that is dated after that time frees the place. Plans, cancellations,
// declarations and clocks free nothing. A place blocks everyone else whenever its flight's plan is
// not holding it (place_blocks.go).
//
// So take any report from the air that has been answered. It lies in some place, and is dated no later
// than that place's Through. Whatever frees the place is dated after Through, and so is a later report.
// That needs no order of arrival and no memory at a node, and a report for which a place stands already
// needs no write (report.go). All of this holds for each source of reports apart (source.go).
//
// A jump that no drone can make frees nothing. It gets a place too, since the report before it may be the false
// one. But that place is doubted: it may raise an alarm and lifts none, and it gives way when there is no room.
//
// States and published hazards follow from the places (aloft.go). They are news, and the rule does not rest on them.

const (
	// placeLife is the run time after which a place lapses. A node lets one stand for a report only while it has leastLife left.
	placeLife = HazardLife
	// maxPlaces is the most that a source has. From roomyPlaces on, a new one stands for no later report,
	// so only reports with one time can fill them up.
	maxPlaces, roomyPlaces = 8, 4
	// placeVolumes and placeVertices bound the part of a plan that one place copies.
	placeVolumes, placeVertices = 16, 256
	// spaceSpan is the time that every volume of a place's space lasts, from zero. It has no meaning until a refusal shows the place.
	spaceSpan = HazardLife

	// A drone is no faster than this, in metres a second, and a fix no further from the truth than jumpSlackM.
	fastestMS, jumpSlackM = 150, 1000
	// outvoting is how many reports must bear a jump out before it is believed over a lone fix.
	outvoting = 5
	// paceSlack is how much sooner after its date one report may arrive than another.
	paceSlack = 2 * second
	// fixSteps is how many steps of a Fix make a degree.
	fixSteps = 10_000
)

// Fix is roughly where a drone was: to 100 m inside its plan, to 10 m outside it, and to 10 m in height.
type Fix struct{ Lng, Lat, AltitudeM int }

// fixAt rounds a valid position to a multiple of so many steps.
func fixAt(at geo.LngLat, altitudeM float64, steps int) Fix {
	round := func(degrees float64) int { return steps * int(math.Round(degrees*float64(fixSteps/steps))) }
	return Fix{round(at.Lng), round(at.Lat), roundedHeight(altitudeM)}
}

// Point returns the fix's longitude and latitude.
func (f Fix) Point() geo.LngLat {
	return geo.LngLat{Lng: float64(f.Lng) / fixSteps, Lat: float64(f.Lat) / fixSteps}
}

func (f Fix) valid() bool {
	return f.Point().Valid() && f.AltitudeM >= geo.MinAltitudeM && f.AltitudeM <= geo.MaxAltitudeM
}

func (f Fix) box() geo.Box {
	const turn = 360 * fixSteps
	lat := int32(int64(f.Lat) << 32 / turn)
	return geo.Box{West: uint32(int64(f.Lng) << 32 / turn), South: lat, North: lat}
}

// around returns a cylinder with a radius, that reaches so far above and below the fix.
func (f Fix) around(radiusM, heightM int) geo.Volume {
	floorM, ceilingM := max(f.AltitudeM-heightM, geo.MinAltitudeM), min(f.AltitudeM+heightM, geo.MaxAltitudeM)
	return geo.Volume{Center: f.Point(), RadiusM: float64(radiusM), FloorM: float64(floorM), CeilingM: float64(ceilingM)}
}

func (f *Fix) fields(k *codec) {
	number(k, &f.Lng)
	number(k, &f.Lat)
	number(k, &f.AltitudeM)
}

// Course is how a report lies in its flight's plan.
type Course uint8

// The courses. All from nearPlan on are astray.
const (
	noCourse Course = iota // from the ground, or of a place that no report made
	inPlan
	nearPlan // within nearPlanM of it
	offPlan
)

// Astray reports whether the report was from the air, and outside the plan in space or in time.
func (c Course) Astray() bool { return c >= nearPlan }

// Place is sky in which a drone may be. It is immutable.
type Place struct {
	// Fix, Dated and Course are those of the report that made it, and seq is that Sight's Seq.
	Fix
	Dated  int64
	Course Course
	seq    uint64
	// Through is the last report time that it stands for. Dated <= Through.
	Through int64
	// Space is some of the plan's volumes, or a cylinder. digest is its weight's.
	Space  *geo.Plan
	digest [32]byte
	// The flight's plan holds, from since until due, every position that the place stands for. Otherwise due is zero.
	since, due int64
	// within is one more than the number of the volume that holds those positions, if Space is a cylinder in its stead.
	within int
	// onPad says that Space is a pad, and so is all the hazard that its drone needs.
	onPad bool
	// doubted says that the flight had a believed place from which no drone can have come here. Then Through == Dated.
	doubted bool
	// begins and lapses are run times. begins is zero unless the place is a volume that was declared for later, and time has not leapt since.
	begins, lapses int64

	// The rest came with pool version 5. fringed says that the last volume of Space is a fringe: see blur.go.
	fringed bool
	// unvouched says that a replaced pass made it: see pass_replaced.go.
	unvouched bool
	// paced says that the place stands only for reports that are dated no later than datedBy.
	paced bool
	// late is how far the present was past Dated when it was logged.
	late int64
	// agreed counts the reports before it that form one track with it, up to outvoting.
	agreed int
	leash
	lookout

	// The rest came with pool version 6: see source.go.
	device Device
	lost   bool

	// The rest came with pool version 7. unnamed says that its report named no source: see source_unnamed.go.
	unnamed bool
	// followed says that it is unvouched, and yet counts for its flight's silence and hazard.
	followed bool
}

func (p *Place) fields(k *codec) {
	p.Fix.fields(k)
	number(k, &p.Dated)
	enum(k, &p.Course, offPlan)
	number(k, &p.seq)
	number(k, &p.Through)
	number(k, &p.since)
	number(k, &p.due)
	number(k, &p.within)
	k.flag(&p.onPad)
	k.flag(&p.doubted)
	number(k, &p.begins)
	number(k, &p.lapses)
	if k.gated >= 5 {
		k.flag(&p.fringed)
		k.flag(&p.unvouched)
		k.flag(&p.paced)
		number(k, &p.late)
		number(k, &p.agreed)
		p.leash.fields(k)
		p.lookout.fields(k)
	}
	if k.gated >= 6 {
		number(k, &p.device)
		k.flag(&p.lost)
	}
	if k.gated >= 7 {
		k.flag(&p.unnamed)
		k.flag(&p.followed)
	}
	k.digested(&p.Space, &p.digest)
}

// placeOver returns a place that has only its space, or nil if the volumes make no plan.
func placeOver(volumes ...geo.Volume) *Place {
	for i := range volumes {
		volumes[i].Start, volumes[i].End = 0, spaceSpan
	}
	space, err := geo.NewPlan(volumes)
	if err != nil {
		return nil
	}
	return &Place{Space: space, digest: weigh(space).digest}
}

// Reaches reports whether a drone could fly between the place and a report. A report that was not logged may have put it here until Through.
func (p *Place) Reaches(at geo.LngLat, altitudeM float64, dated int64) bool {
	seconds := min(max(dated-p.Through, p.Dated-dated, 0), hour) / second
	reachM := float64(jumpSlackM + fastestMS*seconds)
	apartM := geo.DistanceM(p.Point(), at)
	if p.remote { // A false first fix may be on another continent, and no true report would reach that for as long as it lasts.
		apartM = min(apartM, geo.DistanceM(p.behind.Point(), at))
	}
	return math.Abs(altitudeM-float64(p.AltitudeM)) <= reachM && apartM <= reachM
}

// word is what a report says of its drone.
type word struct {
	Fix
	dated  int64
	device Device
	parked bool
}

// freedBy is the one test by which a report frees a place. A jump that no drone can make frees none.
//
// A parked drone stays down for parkedFor, so no report from the air has a date in that time. But a `parked` that was held
// up for longer may have been overtaken by the next take-off, for which the place has stood.
func (p *Place) freedBy(w word) bool {
	isLater := p.Through < w.dated
	if w.parked {
		isLater = p.Dated <= w.dated && p.Through < w.dated+parkedFor
	}
	return isLater && p.device.mayBe(w.device) && p.Reaches(w.Point(), float64(w.AltitudeM), w.dated)
}

// cutShort returns the places once those of one source stand for no more reports than they can have by a run time.
func (ps Places) cutShort(d Device, run int64) Places {
	return ps.edited(func(p *Place) {
		if p.device.mayBe(d) {
			p.Through = p.datedBy(run)
		}
	})
}

// mayHaveOutdated reports whether a report comes at a run time when the place may long since have stood for a later one.
func (p *Place) mayHaveOutdated(dated, run int64) bool {
	return dated <= p.Through && p.Through+paceSlack < p.Dated+run-p.logged()
}

// mayHaveFlownTo is Reaches for a drone that left as the place was made, and has sent nothing since.
func (p *Place) mayHaveFlownTo(c *Sight) bool {
	made := *p
	made.Through = p.Dated
	return made.Reaches(c.Point(), float64(c.AltitudeM), c.Dated)
}

// logged is the run time at which a report made the place.
func (p *Place) logged() int64 { return p.lapses - placeLife }

// datedBy is the latest date of a report that the place can have stood for by a run time. A drone's clock
// runs no faster than that, and a report that seems to say otherwise is logged.
func (p *Place) datedBy(run int64) int64 {
	if !p.paced {
		return p.Through
	}
	return min(p.Through, p.Dated+run-p.logged()+paceSlack)
}

// outvotes reports whether a jump is to be believed all the same. A receiver's first fix may be kilometres wrong, and every true
// one after it is then a jump. So a track outweighs a place outside the plan that no other report has borne out. That place stays blocked.
func (p *Place) outvotes(believed *Place) bool {
	isLone := believed.paced && believed.agreed == 0 && believed.Course.Astray()
	return isLone && p.agreed == outvoting
}

// agreeing returns the agreed of a report's place, from the places before it.
func (ps Places) agreeing(c *Sight) (agreed int) {
	for _, p := range ps {
		if p.Dated < c.Dated && p.Reaches(c.Point(), float64(c.AltitudeM), c.Dated) {
			agreed = max(agreed, min(p.agreed+1, outvoting))
		}
	}
	return agreed
}

func (p *Place) doubtedBefore(dated int64) bool { return p.doubted && p.Through < dated }

// Places are an entry's, in the order of logging. Versions share the list, so it is never changed in place.
type Places []*Place

func (ps *Places) fields(k *codec) {
	most := MaxHazardVolumes
	if k.gated >= 7 {
		most = maxPlaces + maxOthers + allUnvouched
	}
	list(k, (*[]*Place)(ps), most, func(p **Place) {
		if k.reading {
			*p = new(Place)
		}
		(*p).fields(k)
	})
}

func (ps Places) without(gone func(*Place) bool) Places {
	if !slices.ContainsFunc(ps, gone) {
		return ps
	}
	return slices.Clip(slices.DeleteFunc(slices.Clone(ps), gone))
}

func (ps Places) edited(edit func(*Place)) (next Places) {
	for _, p := range ps {
		own := *p
		edit(&own)
		next = append(next, &own)
	}
	return next
}

// unbooked returns the places as they are once their flight's plan has been changed or has gone.
func (ps Places) unbooked() Places {
	return ps.edited(func(p *Place) { p.since, p.due, p.within = 0, 0, 0 })
}

// rebooked is unbooked for a new plan, which goes on holding each place whose volumes it has kept.
func (ps Places) rebooked(old, next *geo.Plan, present int64) Places {
	return ps.edited(func(p *Place) {
		space, from, to := p.Space, 0, p.Space.Len()
		if p.within != 0 {
			space, from, to = old, p.within-1, p.within
		} else if p.fringed {
			to--
		}
		p.since, p.due, p.lookout = geo.Always, geo.Forever, lookout{}
		for j := from; j < to; j++ {
			kept := keptAs(space, j, next, present)
			if kept == 0 || p.Course != inPlan {
				p.since, p.due, p.within = 0, 0, 0
				return
			}
			start, end := next.Times(kept - 1)
			p.since, p.due = max(p.since, start), min(p.due, end)
			if p.within != 0 {
				p.within = kept
			}
		}
	})
}

// keptAs returns one more than the number of a volume of next that has begun, and has all the space of volume j of another plan. Otherwise it returns zero.
func keptAs(other *geo.Plan, j int, next *geo.Plan, present int64) int {
	was, box := other.Extent(j), other.Box(j)
	return lastToEnd(next, func(i int) bool {
		is := next.Extent(i)
		if next.Box(i) != box || is.Start > present+ClockLead {
			return false
		}
		return is.FloorM <= was.FloorM && was.CeilingM <= is.CeilingM && geo.SameOutline(other, j, next, i)
	})
}

// misdated reports whether a place's report is dated later than a true one can be.
func (ps Places) misdated(latest int64) bool {
	return slices.ContainsFunc(ps, func(p *Place) bool { return p.Dated > latest })
}

// redated mends the dates that a wrong clock gave.
//
// A site whose clock is an hour fast dates a report an hour ahead, and every true report would look older. So its place
// counts as made at a time that has passed. But the same site may yet send its backlog, which must free nothing. So the
// place keeps its Through until no provider's clock is so fast. It then stands for every true report so far, and later ones free it.
func (ps Places) redated(t *pooltime.Clock, made int64) Places {
	latest := latestDate(t)
	if t.Version() < 5 {
		return ps.redated4(made, latest)
	}
	if !slices.ContainsFunc(ps, func(p *Place) bool { return p.isAfter(latest) }) {
		return ps
	}
	vouched := max(latest, t.LatestForAny()+ClockLead+ReportLead)
	return ps.edited(func(p *Place) {
		if p.isAfter(vouched) {
			p.Through = latest
		}
		if p.Dated > latest {
			p.Dated, p.paced = made, false
		}
	})
}

// isAfter reports whether the place's report was dated after a time.
func (p *Place) isAfter(date int64) bool { return max(p.Dated, p.Through-longestStand) > date }

// Newest returns the place of the latest report, or nil. Of two with one time, that further off the plan is the newer.
func (ps Places) Newest() (newest *Place) {
	for _, p := range ps {
		if p.Course != noCourse && (newest == nil || cmp.Or(cmp.Compare(p.Dated, newest.Dated), cmp.Compare(p.Course, newest.Course)) >= 0) {
			newest = p
		}
	}
	return newest
}

// anyAloft reports whether a report from the air, vouched for or not, has left a place.
func (ps Places) anyAloft() bool { return slices.ContainsFunc(ps, (*Place).isAloft) }

func (p *Place) isAloft() bool { return p.Course != noCourse || p.followed }

// Believed returns the newest place that is not doubted, or nil.
func (ps Places) Believed() *Place {
	return ps.without(func(p *Place) bool { return p.doubted }).Newest()
}

// BookedAt reports whether there are places, and their flight's plan still holds all of them at a time.
func (ps Places) BookedAt(when int64) bool {
	return len(ps) > 0 && !slices.ContainsFunc(ps, func(p *Place) bool { return p.due <= when })
}

// with adds a place. If its source has no room, those go that a logged report would have freed, had it come after them.
// Failing that, the first doubted place goes that is dated before the new one. If there is none, it returns nil.
func (ps Places) with(v versions.Pool, added *Place) Places {
	all := append(slices.Clip(ps), added).makingRoomFor(v, added.device)
	if len(all.of(added.device)) <= maxPlaces {
		return all
	}
	var kept Places
	for _, byDateAlone := range []bool{false, true} {
		kept = all.without(func(p *Place) bool {
			return p != added && slices.ContainsFunc(all, func(other *Place) bool {
				isOutdated := other.Course != noCourse && p.freedBy(word{Fix: other.Fix, dated: other.Dated, device: other.device})
				return isOutdated && (byDateAlone || !p.mayBeAheadOf(other))
			})
		})
		if len(kept.of(added.device)) <= maxPlaces {
			return kept
		}
	}
	first := slices.IndexFunc(kept, func(p *Place) bool { return p.device.mayBe(added.device) && p.doubtedBefore(added.Dated) })
	if first < 0 {
		return nil
	}
	return kept.without(func(p *Place) bool { return p == kept[first] })
}

// lapse returns the run time at which the last of the places lapses, or zero.
func (ps Places) lapse() (at int64) {
	for _, p := range ps {
		at = max(at, p.lapses)
	}
	return at
}

// placesOver returns a place for each of a hazard's volumes that is not over. It begins and ends with that volume, and no report frees it.
func placesOver(t *pooltime.Clock, hazard *geo.Plan, spaces Places) (places Places) {
	for i, space := range spaces {
		if left := hazard.Extent(i).End - t.Present(); left > 0 && space != nil {
			p := *space
			p.lapses = t.Run + min(left, placeLife)
			if wait := hazard.Extent(i).Start - t.LatestPossible(); wait > 0 {
				p.begins = t.Run + wait
			}
			places = append(places, &p)
		}
	}
	return places
}

// spacesOf is the part of placesOver that can be done ahead.
func spacesOf(hazard *geo.Plan) (spaces Places) {
	for i := range min(hazard.Len(), MaxHazardVolumes) {
		spaces = append(spaces, placeOver(hazard.Volume(i)))
	}
	return spaces
}
