package api

// This file refuses a route that leaves out what its volumes depend on.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/geo"
)

// settleDoubt returns the request to act on, once its offers have been read. The flight is "" for a dry run of a new one.
func (c *Call) settleDoubt(ctx context.Context, flight string, request *provider.Request, in *planInput) (*provider.Request, error) {
	isNew := c.Request.Method == http.MethodPut && request.IfMatch == ""
	if settled := c.doubt == nil && (isNew || !c.mayClimb); settled || flight == "" {
		return request, c.doubt
	}
	situation, current, err := provider.SituationOf(ctx, c.server.provider, writes.CallOf(ctx), c.Caller, flight, request)
	switch {
	case err != nil:
		return nil, err
	case situation == provider.OnTheGround && (c.doubt != nil || !c.trustsTakeOff): // Otherwise it may stand at a stop, and not at its take-off.
		return request, c.doubt
	case current == nil:
		return request, nil
	}
	asFirstRead := append([]*geo.Plan{request.Plan}, request.Alternatives...)
	c.flying, request.Plan, request.Alternatives, request.Routes = current, nil, nil, nil
	if request.Detour != nil {
		request.Detour.SetFlying(current)
	}
	err = c.readOffers(request, offerInput{in.Volumes, in.Route}, in.Alternatives)
	if situation == provider.Repeated { // It keeps its fingerprint. But with the flight's present token it is a change, and needs the wider plans.
		request.AsWritten = asFirstRead
	}
	return request, err
}
