package api

// This file reads volumes and areas.

import (
	"fmt"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

type circleInput struct {
	Center  *point `json:"center"`
	RadiusM number `json:"radius_m"`
}

type volumeInput struct {
	Polygon  []point      `json:"polygon"`
	Circle   *circleInput `json:"circle"`
	FloorM   number       `json:"floor_m"`
	CeilingM number       `json:"ceiling_m"`
	Start    instant      `json:"start"`
	End      instant      `json:"end"`
	Datum    *datumInput  `json:",embed"`
}

// volume leaves unbounded whatever is not given.
func (in *volumeInput) volume() geo.Volume {
	v := geo.Volume{
		FloorM: in.FloorM.or(math.Inf(-1)), CeilingM: in.CeilingM.or(math.Inf(1)),
		Start: in.Start.or(geo.Always), End: in.End.or(geo.Forever),
	}
	if in.Circle != nil {
		v.Center, v.RadiusM = geo.LngLat(*in.Circle.Center), in.Circle.RadiusM.value
		return v
	}
	v.Polygon = make([]geo.LngLat, len(in.Polygon))
	for i, at := range in.Polygon {
		v.Polygon[i] = geo.LngLat(at)
	}
	return v
}

// fault returns the first field that is missing or out of place, as a suffix of the volume's name.
func (in *volumeInput) fault(bounded bool) (field, problem string) {
	switch {
	case in.Circle == nil && in.Polygon == nil:
		return ".polygon", "is missing; give a polygon or a circle"
	case in.Circle != nil && in.Polygon != nil:
		return ".circle", "cannot stand beside a polygon; give one of them"
	case in.Circle != nil && in.Circle.Center == nil:
		return ".circle.center", isMissing
	case in.Circle != nil && in.Circle.RadiusM.value <= 0:
		return ".circle.radius_m", "must be a number above 0"
	case !bounded:
	case !in.FloorM.given:
		return ".floor_m", isMissing
	case !in.CeilingM.given:
		return ".ceiling_m", isMissing
	case !in.Start.given:
		return ".start", isMissing
	case !in.End.given:
		return ".end", isMissing
	}
	return "", ""
}

// volumesInput stops reading at the limit, so that a list of empty objects cannot fill memory.
type volumesInput []volumeInput

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *volumesInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]volumeInput)(list), geo.MaxVolumes)
}

func readList[T any](in *jsontext.Decoder, list *[]T, most int) error {
	if kind := in.PeekKind(); kind != '[' {
		if err := in.SkipValue(); err != nil || kind == 'n' {
			return err
		}
		return mustBe("a list")
	}
	_, err := in.ReadToken()
	for *list = make([]T, 0, 16); err == nil && in.PeekKind() != ']'; {
		if len(*list) == most {
			return &json.SemanticError{JSONPointer: in.StackPointer().Parent(), Err: mustBe(fmt.Sprintf("a list of at most %d", most))}
		}
		*list = append(*list, *new(T))
		err = json.UnmarshalDecode(in, &(*list)[len(*list)-1])
	}
	if err == nil {
		_, err = in.ReadToken()
	}
	return err
}

func (list volumesInput) plan(terrain *heights.Terrain) (*geo.Plan, error) {
	volumes := make([]geo.Volume, len(list))
	for i := range list {
		if field, problem := list[i].fault(true); field != "" {
			return nil, invalid(fmt.Sprintf("volumes[%d]%s", i, field), problem)
		}
		volumes[i] = list[i].volume()
	}
	sent, err := geo.NewPlan(volumes)
	if err != nil {
		return nil, err
	}
	return list.onEllipsoid(sent, terrain)
}

func (in *volumeInput) area(terrain *heights.Terrain) (*geo.Plan, error) {
	if in == nil {
		return nil, invalid("area", isMissing)
	}
	if field, problem := in.fault(false); field != "" {
		return nil, invalid("area"+field, problem)
	}
	v := in.volume()
	sent, err := geo.NewArea(v)
	if err != nil || in.Datum == nil {
		return sent, err
	}
	if err := in.toEllipsoid(&v, "area", terrain); err != nil {
		return nil, err
	}
	return geo.NewArea(v)
}
