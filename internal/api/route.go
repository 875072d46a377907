package api

import (
	"context"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/route"
)

// noNullNumbers keeps a null in a list of coordinates from being read as zero.
var noNullNumbers = json.WithUnmarshalers(json.UnmarshalFromFunc(func(in *jsontext.Decoder, value *float64) error {
	var n number
	if err := n.UnmarshalJSONFrom(in); err != nil {
		return err
	}
	if *value = n.value; !n.given {
		return mustBe("a number")
	}
	return nil
}))

type routeInput client.Route

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (r *routeInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return json.UnmarshalDecode(in, (*client.Route)(r), noNullNumbers)
}

func (c *Call) planRoute(_ context.Context, in *routeInput) (*geo.Plan, error) {
	if in == nil {
		return nil, invalid("route", isMissing)
	}
	if err := c.Costly(); err != nil {
		return nil, err
	}
	return route.Plan((*route.Request)(in))
}

func previewRoute(ctx context.Context, c *Call) error {
	var in struct {
		Route *routeInput `json:"route"`
	}
	if err := c.Decode(ctx, &in); err != nil {
		return err
	}
	plan, err := c.planRoute(ctx, in.Route)
	if err != nil {
		return err
	}
	c.begin(http.StatusOK)
	c.out = append(appendVolumes(append(c.out, '{'), plan, nil), '}')
	return nil
}
