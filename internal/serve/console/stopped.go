// This file tells the page what a dry run does not: whether a ground stop would refuse a plan's activation.

package console

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/api"
)

func (c *console) stopped(ctx context.Context, call *api.Call) error {
	plan, err := call.ReadVolumes()
	if err != nil {
		return err
	}
	stop, err := c.Provider.Stops.Holding(ctx, plan)
	if err != nil {
		return err
	}
	var answer struct {
		Stop *client.GroundStop `json:"stop,omitempty"`
	}
	if stop != nil {
		answer.Stop = &client.GroundStop{ID: stop.ID}
		answer.Stop.Reason, answer.Stop.End = stop.Reason, time.UnixMicro(stop.End).UTC()
	}
	return call.JSON(http.StatusOK, answer)
}
