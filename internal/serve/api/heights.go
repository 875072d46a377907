package api

// This file reads heights that are above sea level, the take-off or the ground,
// and shows an answer's heights that way on request. Neither costs a request that
// keeps to the ellipsoid anything.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// datumInput is a client.Datum as it is read.
type datumInput struct {
	Above             string      `json:"above"`
	GeoidM            *float64    `json:"geoid_m"`
	TakeoffElevationM *float64    `json:"takeoff_elevation_m"`
	GroundElevationM  groundInput `json:"ground_elevation_m"`
	GroundM           groundInput `json:"ground_m"`
}

type groundInput []float64

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (g *groundInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readNumbers(in, (*[]float64)(g), 2)
}

func (in *datumInput) site(terrain *heights.Terrain) *heights.Site {
	return &heights.Site{Terrain: terrain, Datum: client.Datum{
		Above: in.Above, GeoidM: in.GeoidM, TakeoffElevationM: in.TakeoffElevationM, GroundElevationM: in.GroundElevationM, GroundM: in.GroundM,
	}}
}

// toEllipsoid converts a volume, whose outline is valid, if the input says what its heights are above.
func (in *volumeInput) toEllipsoid(v *geo.Volume, name string, terrain *heights.Terrain) error {
	if in.Datum == nil {
		return nil
	}
	if err := in.Datum.site(terrain).ToEllipsoid(v); err != nil {
		return invalid(name+"."+err.Field, err.Problem)
	}
	return nil
}

// keepAtHeights takes out of a page what its areas found only because a surface is not level. An area's ceiling
// is converted by the highest sea or ground anywhere in it, so each volume is measured again, from what lies under that volume.
func keepAtHeights(ctx context.Context, page *index.Page, asked []volumeInput, areas []*geo.Plan, terrain *heights.Terrain) error {
	if !slices.ContainsFunc(asked, func(in volumeInput) bool { return in.Datum != nil }) {
		return nil
	}
	meets := func(a int, plan *geo.Plan, volume int) bool {
		in := &asked[a]
		if len(areas) > 1 && !geo.Overlap(areas[a], 0, plan, volume) {
			return false
		}
		return in.Datum == nil || in.Datum.site(terrain).Reaches(new(plan.Volume(volume)), in.FloorM.or(math.Inf(-1)), in.CeilingM.or(math.Inf(1)))
	}
	for i := range page.Matches {
		m := &page.Matches[i]
		m.Volumes = slices.DeleteFunc(m.Volumes, func(volume int) bool {
			for a := 0; a < len(areas) && ctx.Err() == nil; a++ {
				if meets(a, m.Entry.Plan, volume) {
					return false
				}
			}
			return true
		})
	}
	page.Matches = slices.DeleteFunc(page.Matches, func(m index.Match) bool { return len(m.Volumes) == 0 })
	return ctx.Err()
}

// onEllipsoid converts the plan that was made from the list as it was sent.
func (list volumesInput) onEllipsoid(sent *geo.Plan, terrain *heights.Terrain) (*geo.Plan, error) {
	if !slices.ContainsFunc(list, func(in volumeInput) bool { return in.Datum != nil }) {
		return sent, nil
	}
	volumes := sent.Volumes()
	for i := range list {
		if err := list[i].toEllipsoid(&volumes[i], fmt.Sprintf("volumes[%d]", i), terrain); err != nil {
			return nil, err
		}
	}
	return geo.NewPlan(volumes)
}

// flightPlan is plan for a flight, which cannot lie wholly beneath ground that is known.
func (list volumesInput) flightPlan(terrain *heights.Terrain) (*geo.Plan, error) {
	plan, err := list.plan(terrain)
	if err != nil {
		return nil, err
	}
	for i := range list {
		if terrain == nil && list[i].Datum == nil {
			return plan, nil
		}
		if !cmp.Or(list[i].Datum, &datumInput{}).site(terrain).Buried(new(plan.Volume(i))) {
			return plan, nil
		}
	}
	return nil, invalid("volumes", heights.Underground)
}

// viewParameters ask for an answer's heights to be shown above something else. They are a datum's fields.
var viewParameters = []string{"above", "geoid_m", "takeoff_elevation_m", "ground_elevation_m", "ground_m"}

// takesView reports whether a parameter asks the route for a view. A stream takes none, and nor
// does a receipt or history, which are shown as they were signed.
func (c *Call) takesView(name string) bool {
	return slices.Contains(viewParameters, name) && !c.route.AnyQuery && !c.route.Lasting &&
		!strings.HasSuffix(c.Request.Pattern, "/receipt") && c.Request.Pattern != "POST /v1/history"
}

// readDatum reads a datum from the query.
func (c *Call) readDatum() (*datumInput, error) {
	in := &datumInput{Above: c.Query.Get("above")}
	for name, into := range map[string]any{
		"geoid_m": &in.GeoidM, "takeoff_elevation_m": &in.TakeoffElevationM, "ground_elevation_m": &in.GroundElevationM, "ground_m": &in.GroundM,
	} {
		text, wanted := c.Query.Get(name), "a number"
		if _, isRange := into.(*groundInput); isRange {
			text, wanted = "["+text+"]", "two numbers: lowest,highest"
		}
		if c.Query.Has(name) && json.Unmarshal([]byte(text), into) != nil {
			return nil, invalid(name, "must be "+wanted)
		}
	}
	return in, nil
}

// readView takes the view's parameters out of the query.
func (c *Call) readView() error {
	if !slices.ContainsFunc(viewParameters, func(name string) bool { return c.Query.Has(name) && c.takesView(name) }) {
		return nil
	}
	in, err := c.readDatum()
	if err != nil {
		return err
	}
	for _, name := range viewParameters {
		c.Query.Del(name)
	}
	view := in.site(c.server.config.Terrain)
	if err := cmp.Or(view.Check(), view.Idle()); err != nil {
		return err
	}
	if in.Above == client.AboveTakeoff && in.TakeoffElevationM == nil {
		return invalid(string(heights.NoTakeoff), "is needed: "+heights.NoTakeoff.Why())
	}
	c.view = view
	return nil
}

// inView returns an answer with the heights of all its volumes converted. An operator's own details are left alone.
func inView(answer []byte, view *heights.Site) []byte {
	var out []byte
	copied := int64(0)
	for in := jsontext.NewDecoder(bytes.NewBuffer(answer)); ; {
		token, err := in.ReadToken()
		if err != nil {
			return append(out, answer[copied:]...)
		}
		kind, length := in.StackIndex(in.StackDepth())
		if isName := kind == '{' && length%2 == 1; !isName {
			continue
		}
		switch token.String() {
		case "details":
			_ = in.SkipValue() // The next read reports any error.
		case "volumes":
			var volumes []client.Volume
			start := in.InputOffset()
			if in.PeekKind() != '[' || json.UnmarshalDecode(in, &volumes) != nil {
				continue
			}
			for i := range volumes {
				showVolume(&volumes[i], view)
			}
			text, _ := json.Marshal(volumes) // They have just been read.
			out = append(append(append(out, answer[copied:start]...), ':'), text...)
			copied = in.InputOffset()
		}
	}
}

// showVolume makes a volume say what its heights are above. A write has been
// decided by now, so one that has no such heights is not refused: it stays on the ellipsoid.
func showVolume(v *client.Volume, view *heights.Site) {
	shape := geo.Volume{FloorM: v.FloorM, CeilingM: v.CeilingM}
	if v.Circle != nil {
		shape.Center, shape.RadiusM = geo.LngLat{Lng: v.Circle.Center[0], Lat: v.Circle.Center[1]}, v.Circle.RadiusM
	}
	for _, at := range v.Polygon {
		shape.Polygon = append(shape.Polygon, geo.LngLat{Lng: at[0], Lat: at[1]})
	}
	v.Datum = &client.Datum{Above: client.AboveEllipsoid}
	if view.FromEllipsoid(&shape) {
		v.FloorM, v.CeilingM, v.Datum = shape.FloorM, shape.CeilingM, &view.Datum
	}
}
