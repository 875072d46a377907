package pool

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"

	"github.com/airpact/airpact/client"
)

// CreateBy has another build lay out a local pool, in that build's formats, and returns a pool whose
// nodes run it. Of o it uses Dir, Port, Nodes, Regions and RoundTrip.
func CreateBy(ctx context.Context, binary string, o Options) (*Pool, error) {
	o.Nodes = cmp.Or(o.Nodes, 3)
	port, err := FreeRange(o.Port, 2*o.Nodes*cmp.Or(len(o.Regions), len(Larkmoor())))
	if err != nil {
		return nil, err
	}
	args := []string{
		"init", "test-pool", loopback, "--dir", o.Dir, "--port", fmt.Sprint(port), "--nodes", fmt.Sprint(o.Nodes),
		"--round-trip", cmp.Or(o.RoundTrip, DefaultRoundTrip).String(),
	}
	if o.Regions != nil {
		regions, err := os.CreateTemp("", "airpact-regions-")
		if err != nil {
			return nil, err
		}
		defer func() { _ = os.Remove(regions.Name()) }()
		if err := errors.Join(json.NewEncoder(regions).Encode(featuresOf(o.Regions)), regions.Close()); err != nil {
			return nil, err
		}
		args = append(args, "--regions", regions.Name())
	}
	if output, err := exec.CommandContext(ctx, binary, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s could not lay out a pool: %w: %s", binary, err, output)
	}
	p, err := Open(o.Dir)
	if err != nil {
		return nil, err
	}
	p.Binary = binary
	return p, nil
}

// featuresOf returns regions as --regions takes them.
func featuresOf(regions []Region) *geojson.FeatureCollection {
	features := geojson.NewFeatureCollection()
	for _, region := range regions {
		var polygons orb.MultiPolygon
		for _, outline := range append([][]client.LngLat{region.Polygon}, region.MorePolygons...) {
			var ring orb.Ring
			for _, vertex := range outline {
				ring = append(ring, vertex)
			}
			polygons = append(polygons, orb.Polygon{ring})
		}
		feature := geojson.NewFeature(polygons)
		feature.Properties = geojson.Properties{"id": region.ID, "name": region.Name}
		features.Append(feature)
	}
	return features
}
