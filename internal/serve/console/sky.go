package console

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// A picture's size follows the screen's and not the sky's, which is what keeps
// the page smooth however many volumes are live.
const (
	maxCells = 1 << 16
	// A cell shows a restriction over any reservation, and a hazard over both.
	restrictionCell, hazardCell = 254, 255
	maxTracks, maxTrackPoints   = 1000, 40_000
	// A volume over largeCells across is too large for a dot to stand for it.
	largeCells = 4
	// A handoff is shown from handoffNearUS before it is due until as long after.
	handoffNearUS = 120_000_000

	// Sea level is nowhere further than seaReachM from the ellipsoid.
	seaReachM = 110

	stepsPerDegree = (1 << 32) / 360.0
)

// view is a part of the sky, and the grid of cells that the screen lays over it.
type view struct {
	// West and East may lie beyond ±180, as on a map that has been dragged round the world.
	West    float64  `json:"west"`
	East    float64  `json:"east"`
	South   float64  `json:"south"`
	North   float64  `json:"north"`
	Columns int      `json:"columns"`
	Rows    int      `json:"rows"`
	Hidden  []string `json:"hidden"` // providers whose reservations are left out
	filter
}

// filter is the times and heights on show. The heights are above sea level.
type filter struct {
	FromMS   int64   `json:"from_ms"`
	UntilMS  int64   `json:"until_ms"`
	FloorM   float64 `json:"floor_m"`
	CeilingM float64 `json:"ceiling_m"`
	// Past asks for the sky as it was at FromMS, and not for what the index now holds.
	Past bool `json:"past"`
}

func (f *filter) check() error {
	switch {
	case f.FromMS < 0 || f.FromMS >= f.UntilMS || f.UntilMS > geo.Forever/1000:
		return errors.New("the time must be after 1970, and end after it starts")
	case f.FloorM >= f.CeilingM:
		return errors.New("the ceiling must be above the floor")
	}
	return nil
}

func (v *view) check() error {
	switch {
	case v.West < -1e4 || v.East > 1e4 || v.East-v.West < 1e-6 || v.South < -90 || v.North > 90 || v.North-v.South < 1e-6:
		return errors.New("west, east, south and north must make a box")
	case v.Columns < 1 || v.Rows < 1 || v.Columns > maxCells/v.Rows:
		return errors.New("columns times rows must be from 1 to 65,536")
	case len(v.Hidden) > 256:
		return errors.New("at most 256 providers can be hidden")
	}
	return v.filter.check()
}

// toEllipsoid converts the heights that the page sends, which are above the sea level at a place.
func (f *filter) toEllipsoid(middle geo.LngLat) {
	sea, _ := new(heights.Site).Level(client.AboveSeaLevel, &geo.Volume{Center: middle, RadiusM: 1}) // Sea level needs no option.
	f.FloorM, f.CeilingM = f.FloorM+sea.LowM, f.CeilingM+sea.HighM
}

// hasHeightsOf judges a volume by the sea level under it, as its card does: across a view, that differs by metres.
func (f *filter) hasHeightsOf(plan *geo.Plan, i int) bool {
	within := func(floorM, ceilingM float64) bool { return f.FloorM < ceilingM && floorM < f.CeilingM }
	if floorM, ceilingM := plan.Altitudes(i); within(floorM+seaReachM, ceilingM-seaReachM) {
		return true
	}
	v, sea := plan.Volume(i), heights.Site{Datum: client.Datum{Above: client.AboveSeaLevel}}
	if sea.FromEllipsoid(&v) {
		return within(v.FloorM, v.CeilingM)
	}
	return sea.Reaches(&v, f.FloorM, f.CeilingM)
}

// picture is what a view holds. Providers are given by their place in Providers.
type picture struct {
	Providers []string `json:"providers"`
	// ReservationsBy counts each provider's reservations in the view.
	ReservationsBy []int `json:"reservations_by"`
	Restrictions   int   `json:"restrictions"`
	Hazards        int   `json:"hazards"`
	// Volumes counts those of every kind. Dotted of them are in Cells
	// alone, and Rough are in Shapes with only some of their vertices.
	Volumes int     `json:"volumes"`
	Dotted  int     `json:"dotted"`
	Rough   int     `json:"rough"`
	Shapes  []shape `json:"shapes"`
	// Cells has two bytes for each, in rows from the north-west: how many volumes
	// are centred there, up to 255, and the provider of one of them, or restrictionCell or hazardCell.
	Cells    []byte    `json:"cells"`
	Tracks   []track   `json:"tracks"`
	Handoffs []handoff `json:"handoffs"`
	// Record is given for a past time.
	Record *record `json:"record,omitempty"`
}

type shape struct {
	Provider int    `json:"provider"`
	Kind     string `json:"kind"`
	Flying   bool   `json:"flying,omitzero"`
	// Points are longitudes and latitudes in turn: a polygon, or a circle's centre.
	Points  []float64 `json:"points"`
	RadiusM float64   `json:"radius_m,omitzero"`
}

// track joins the centres of a reservation's volumes, from the view's time on.
type track struct {
	Provider int       `json:"provider"`
	Points   []float32 `json:"points"`
}

// handoff is where a flight crosses into another provider's region.
type handoff struct {
	Reservation string     `json:"reservation"`
	Point       [2]float64 `json:"point"`
	To          int        `json:"to"`
	Done        bool       `json:"done"`
}

// painter makes a picture in one pass over the index.
type painter struct {
	picture
	view        *view
	box         geo.Box
	from, until int64
	// The size of a cell, in the steps of a geo.Box.
	cellWidth, cellHeight float64
	// Restrictions and hazards each have a list, so no crowd of another kind can hide one.
	hazards, restrictions, large []placed
	// small holds one more than maxShapes if there are too many. They are all in Cells too.
	small []placed
	// tracked holds one more than maxTracks if there are too many.
	tracked []*index.Entry
}

func draw(entries iter.Seq[*index.Entry], pact *charter.Charter, regions func(owner string) *geo.Regions, v *view) *picture {
	p := &painter{view: v, from: v.FromMS * 1000, until: v.UntilMS * 1000}
	p.box = geo.Box{
		West: uint32(int64(v.West * stepsPerDegree)), Width: uint32(min((v.East-v.West)*stepsPerDegree, math.MaxUint32)),
		South: int32(v.South * stepsPerDegree), North: int32(v.North * stepsPerDegree),
	}
	p.cellWidth = (v.East - v.West) * stepsPerDegree / float64(v.Columns)
	p.cellHeight = (v.North - v.South) * stepsPerDegree / float64(v.Rows)
	p.Cells = make([]byte, 2*v.Columns*v.Rows)
	for _, member := range pact.Providers {
		p.ordinal(member.ID)
	}
	for e := range entries {
		p.addEntry(e)
	}
	if len(p.small) <= maxShapes {
		clear(p.Cells)
		p.Dotted = 0
		p.outline(p.small)
	}
	p.outline(p.large)
	p.outline(p.restrictions)
	p.outline(p.hazards)
	if p.Dotted == 0 {
		p.Cells = nil
	}
	p.addTracks(regions)
	return &p.picture
}

// ordinal also makes room for a provider that has left the charter, and whose entries have yet to expire.
func (p *painter) ordinal(provider string) int {
	if i := slices.Index(p.Providers, provider); i >= 0 {
		return i
	}
	p.Providers, p.ReservationsBy = append(p.Providers, provider), append(p.ReservationsBy, 0)
	return len(p.Providers) - 1
}

func (p *painter) addEntry(e *index.Entry) {
	if start, end := e.Plan.Span(); end <= p.from || p.until <= start || e.Kind == index.Reservation && slices.Contains(p.view.Hidden, e.Owner) {
		return
	}
	before, provider := p.Volumes, p.ordinal(e.Owner)
	for i := range e.Plan.Len() {
		start, end := e.Plan.Times(i)
		if p.from < end && start < p.until && p.box.Meets(e.Plan.Box(i)) && p.view.hasHeightsOf(e.Plan, i) {
			p.addVolume(e, i, provider)
		}
	}
	if p.Volumes == before {
		return
	}
	switch e.Kind {
	case index.Reservation:
		p.ReservationsBy[provider]++
	case index.Hazard:
		p.Hazards++
	default:
		p.Restrictions++
	}
	if e.Kind == index.Reservation && len(p.tracked) <= maxTracks {
		p.tracked = append(p.tracked, e)
	}
}

func (p *painter) addVolume(e *index.Entry, i, provider int) {
	p.Volumes++
	v, box := placed{e, i, provider}, e.Plan.Box(i)
	switch {
	case e.Kind == index.Hazard:
		p.hazards = append(p.hazards, v)
	case e.Kind != index.Reservation:
		p.restrictions = append(p.restrictions, v)
	case float64(box.Width) > largeCells*p.cellWidth || float64(box.North)-float64(box.South) > largeCells*p.cellHeight:
		p.large = append(p.large, v)
	default:
		if len(p.small) <= maxShapes {
			p.small = append(p.small, v)
		}
		p.addDot(v)
	}
}

func (p *painter) addDot(v placed) {
	box := v.box()
	// A centre that is outside the view goes to the nearest cell.
	halfWidth := p.box.Width / 2
	x := float64(int32(box.West+box.Width/2-p.box.West-halfWidth)) + float64(halfWidth)
	y := float64(p.box.North) - (float64(box.North)+float64(box.South))/2
	column, row := min(max(int(x/p.cellWidth), 0), p.view.Columns-1), min(max(int(y/p.cellHeight), 0), p.view.Rows-1)
	cell := p.Cells[2*(row*p.view.Columns+column):]
	cell[0] = min(cell[0], 254) + 1
	switch {
	case v.entry.Kind == index.Hazard:
		cell[1] = hazardCell
	case v.entry.Kind != index.Reservation:
		cell[1] = max(cell[1], restrictionCell)
	case cell[1] < restrictionCell:
		cell[1] = byte(v.provider)
	}
	p.Dotted++
}

// addTracks adds all tracks and handoffs or, where they would only be clutter, none.
func (p *painter) addTracks(regions func(owner string) *geo.Regions) {
	points := 0
	for _, e := range p.tracked {
		points += e.Plan.Len()
	}
	if len(p.tracked) > maxTracks || points > maxTrackPoints {
		return
	}
	for _, e := range p.tracked {
		t := track{Provider: p.ordinal(e.Owner)}
		for i := range e.Plan.Len() {
			if _, end := e.Plan.Times(i); end > p.from {
				at := centre(e.Plan.Box(i))
				t.Points = append(t.Points, float32(at[0]), float32(at[1]))
			}
		}
		p.Tracks = append(p.Tracks, t)
		p.addHandoffs(e, regions(e.Owner).Legs(e.Plan))
	}
}

func (p *painter) addHandoffs(e *index.Entry, legs []geo.Leg) {
	for _, leg := range legs[1:] {
		if leg.Start < p.from-handoffNearUS || leg.Start > p.until+handoffNearUS {
			continue
		}
		crossing, nearest := 0, int64(math.MaxInt64)
		for i := range e.Plan.Len() {
			start, _ := e.Plan.Times(i)
			if gap := max(start-leg.Start, leg.Start-start); gap < nearest {
				crossing, nearest = i, gap
			}
		}
		to := index.DueCustodian(e.Owner, legs, leg.Start)
		p.Handoffs = append(p.Handoffs, handoff{e.ID.String(), centre(e.Plan.Box(crossing)), p.ordinal(to), e.Custodian == to})
	}
}

func centre(box geo.Box) [2]float64 {
	return [2]float64{float64(int32(box.West+box.Width/2)) / stepsPerDegree, (float64(box.North) + float64(box.South)) / 2 / stepsPerDegree}
}
