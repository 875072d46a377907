// This file reads just enough of a route's file to draw it, before its speed or heights are known.

package console

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/internal/rules/route/mission"
	"github.com/airpact/airpact/internal/serve/api"
)

type sketch struct {
	Points [][2]float64 `json:"points"`
	// NeedsHeight says that some waypoints have none, and NeedsAbove that the file does not say what some heights are above.
	NeedsHeight bool `json:"needs_height"`
	NeedsAbove  bool `json:"needs_above"`
	// IsLine says that the file has no take-off or landing of its own, as a mission has.
	IsLine bool `json:"is_line"`
}

// sketchFile answers a file that cannot be read with an empty sketch, and leaves it to POST /v1/route to say why.
func sketchFile(_ context.Context, call *api.Call) error {
	var request struct {
		File []byte `json:"file_base64"`
		Line string `json:"line"`
	}
	if err := call.Decode(&request); err != nil {
		return err
	}
	if err := call.Costly(); err != nil {
		return err
	}
	drawn := sketch{Points: [][2]float64{}}
	if m, err := mission.Read(string(request.File), request.Line); err == nil {
		drawn.IsLine = m.Flyers == 0
		for _, item := range m.Items {
			if item.At != nil {
				drawn.Points = append(drawn.Points, [2]float64{item.At.Lng, item.At.Lat})
			}
			drawn.NeedsHeight = drawn.NeedsHeight || item.Reference == mission.NotGiven
			drawn.NeedsAbove = drawn.NeedsAbove || drawn.NeedsHeight || item.Reference == mission.Unstated
		}
	}
	return call.JSON(http.StatusOK, drawn)
}
