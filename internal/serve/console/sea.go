// This file lets the page show a drone's height above sea level, since the API gives positions on the ellipsoid alone.

package console

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/serve/api"
)

// seaLevel answers with the height of the sea above the ellipsoid at a point.
func seaLevel(_ context.Context, call *api.Call) error {
	var point struct {
		Lng float64 `json:"lng"`
		Lat float64 `json:"lat"`
	}
	if err := call.Decode(&point); err != nil {
		return err
	}
	if !geo.LngLat(point).Valid() {
		return api.Fail(http.StatusBadRequest, "invalid", "lng and lat must be on the Earth")
	}
	sea, _ := new(heights.Site).Level(client.AboveSeaLevel, &geo.Volume{Center: geo.LngLat(point)}) // Sea level needs no option.
	return call.JSON(http.StatusOK, sea.LowM)
}
