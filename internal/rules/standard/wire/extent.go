package wire

import "github.com/airpact/airpact/internal/rules/geo"

// Box returns the extent's longitudes and latitudes.
func (x *Extent) Box() geo.Box {
	return geo.Box{West: x.GetWest(), Width: x.GetWidth(), South: x.GetSouth(), North: x.GetNorth()}
}
