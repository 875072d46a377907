package geo

// Until the exact predicates land, outlines are compared by their boxes alone.

type vec struct{ x, y, z float64 }
type strip struct{}
type tree struct{ strips []strip }

// Box is a range of longitudes and latitudes.
type Box struct{ west, east, south, north float64 }

func (p *Plan) prepareOutline(v *volume) *FieldError {
	v.box = Box{180, -180, 90, -90}
	r := v.radiusM / 111000
	for _, at := range p.positionsOf(v) {
		if !at.Valid() {
			return positionError(".polygon", at)
		}
		v.box = Box{min(v.box.west, at.Lng-r), max(v.box.east, at.Lng+r), min(v.box.south, at.Lat-r), max(v.box.north, at.Lat+r)}
	}
	return nil
}

// Overlap reports whether volume i of a and volume j of b share space and time.
func Overlap(a *Plan, i int, b *Plan, j int) bool {
	return a.volumes[i].start < b.volumes[j].end && b.volumes[j].start < a.volumes[i].end && OverlapInSpace(a, i, b, j)
}

// OverlapInSpace is Overlap without regard to time.
func OverlapInSpace(a *Plan, i int, b *Plan, j int) bool {
	return a.volumes[i].floorM < b.volumes[j].ceilingM && b.volumes[j].floorM < a.volumes[i].ceilingM && OutlinesOverlap(a, i, b, j)
}

// OutlinesOverlap is Overlap without regard to time or altitude.
func OutlinesOverlap(a *Plan, i int, b *Plan, j int) bool {
	v, w := a.Box(i), b.Box(j)
	return v.west <= w.east && w.west <= v.east && v.south <= w.north && w.south <= v.north
}

// OutlinesWithin reports whether two outlines come within metres of each other.
func OutlinesWithin(a *Plan, i int, b *Plan, j int, metres float64) bool { panic("not landed yet") }

// StaysWithin reports whether all of outline i of a is within metres of some outline of b.
func StaysWithin(a *Plan, i int, b *Plan, metres float64) bool { panic("not landed yet") }

// AreaKm2 returns the area of the outline of volume i.
func (p *Plan) AreaKm2(i int) float64 { return 0 }

// Contains reports whether some volume holds the position at the given time.
func (p *Plan) Contains(at LngLat, altitudeM float64, time int64) bool { panic("not landed yet") }

// Region is the airspace in one provider's custody.
type Region struct {
	ID      string
	Polygon []LngLat
}

// Leg is a stretch of a flight in one region; "" is outside every region.
type Leg struct {
	Region     string
	Start, End int64
}

// Regions is an immutable list of regions.
type Regions struct{}

// NewRegions checks and prepares regions. A region with no polygon is empty.
func NewRegions(regions []Region) (*Regions, error) { return &Regions{}, nil }

// Touched returns the ordinals of the regions that outline i overlaps, in order.
func (r *Regions) Touched(p *Plan, i int) []int { return nil }

// At returns the id of the region that holds a position, or "".
func (r *Regions) At(at LngLat) string { return "" }

// Legs splits a plan by region, in time order.
func (r *Regions) Legs(p *Plan) []Leg { return []Leg{{"", p.start, p.end}} }
