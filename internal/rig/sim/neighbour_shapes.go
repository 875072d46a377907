package sim

// This file holds the neighbour's costly shapes: plans that come close to many
// ordinary flights and meet none, so that no search can stop early.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

// wedge is a square at the pad, cut along a wavy diagonal. The neighbour holds one half in thin
// layers, and ordinary flights hold the other, at all those heights, in short slots.
// The halves have the same bounding box.
type wedge struct {
	vertices, layers, slots int
	sideM, gapM             float64
	slot, window            time.Duration
}

func (w wedge) half(pad geo.LngLat, side float64) []geo.LngLat {
	outline := []geo.LngLat{offset(pad, side*w.sideM/2, -side*w.sideM/2)}
	for i := range w.vertices - 1 {
		along := w.sideM * (float64(i)/float64(w.vertices-2) - 0.5)
		across := (side*w.gapM/2 + float64(i%2)*w.sideM/float64(4*w.vertices)) / math.Sqrt2
		outline = append(outline, offset(pad, along+across, along-across))
	}
	return outline
}

func (w wedge) plan(n *neighbour, extra time.Duration) (volumes []geo.Volume) {
	outline, thicknessM := w.half(n.pad, 1), (highCeilingM-highFloorM)/float64(w.layers)
	for i := range w.layers {
		floorM := highFloorM + float64(i)*thicknessM
		volumes = append(volumes, geo.Volume{
			Polygon: outline, FloorM: floorM, CeilingM: floorM + thicknessM/2,
			Start: n.terms.First.UnixMicro(), End: n.terms.First.Add(time.Duration(w.slots)*w.slot + extra).UnixMicro(),
		})
	}
	return volumes
}

func (w wedge) bookSlots(ctx context.Context, n *neighbour) error {
	outline := w.half(n.pad, -1)
	return n.bookAround(ctx, "slot", n.size(w.slots), func(i int) geo.Volume {
		v := column(geo.LngLat{}, 0, n.terms.First.Add(time.Duration(i)*w.slot), w.slot)
		v.Polygon = outline
		return v
	})
}

// setUp files the plan while the other half is empty, and so cheaply. Once the slots are
// booked, it changes, activates, reads and checks the flight in turn, one a second.
func (w wedge) setUp(ctx context.Context, n *neighbour) error {
	const id = "wedge"
	token := ""
	learn := func(status int, head []byte) {
		if status == http.StatusOK || status == http.StatusCreated {
			token = string(quotedAfter(head, `"token":"`))
		}
	}
	status, head := n.put(ctx, id, "", planBody(w.window, w.plan(n, 0)...))
	if status != http.StatusCreated {
		return fmt.Errorf("the case tests nothing, since its plan was not cleared in an empty sky: %w", unexpected(status, head))
	}
	learn(status, head)
	n.keepUp(1, time.Second, func(ctx context.Context, _, round int) {
		body := planBody(w.window, w.plan(n, time.Duration(1+round)*time.Second)...)
		switch round % 4 {
		case 0:
			learn(n.put(ctx, id, token, body))
		case 1:
			learn(n.send(ctx, http.MethodPost, "/v1/flights/"+id+"/activate", "", nil))
		case 2:
			learn(n.send(ctx, http.MethodGet, "/v1/flights/"+id, "", nil))
		case 3:
			n.unrecorded().send(ctx, http.MethodPost, "/v1/check?flight="+id, "", body)
		}
	})
	return w.bookSlots(ctx, n)
}

// setUpStandard holds the same half as a standard intent, and asks once a second to activate it.
func (w wedge) setUpStandard(ctx context.Context, n *neighbour) error {
	n, err := n.standard(ctx)
	if err != nil {
		return err
	}
	plan, err := geo.NewPlan(w.plan(n, 0))
	if err != nil {
		return err
	}
	path, ovn := intentsPath+n.standardID(0, 0), ""
	put := func(ctx context.Context, state string) {
		const rest = `,"state":%q,"uss_base_url":%q,"new_subscription":{"uss_base_url":%[2]q}}`
		status, head := n.send(ctx, http.MethodPut, path+ovn, "", fmt.Appendf(appendExtents(nil, plan), rest, state, n.inbox))
		if status == http.StatusOK || status == http.StatusCreated {
			ovn = "/" + string(quotedAfter(head, `"ovn":"`))
		}
	}
	put(ctx, "Accepted")
	if ovn == "" {
		return errors.New("the case tests nothing, since its intent was not accepted in an empty sky")
	}
	n.keepUp(1, time.Second, func(ctx context.Context, _, _ int) { put(ctx, "Activated") })
	return w.bookSlots(ctx, n)
}

// randomWedge draws a wedge within the documented limits of a plan.
func randomWedge(ctx context.Context, n *neighbour) error {
	rng := traffic.Rand(n.config.Seed, "wedge", 0)
	between := func(least, most float64) float64 { return least * math.Pow(most/least, rng.Float64()) }
	w := wedge{vertices: int(between(3, 2000)), sideM: between(100, 800), gapM: between(0.2, 10), slot: time.Second}
	mostLayers, mostSlots := float64(min(4000, 20_000/w.vertices)), float64(min(10_000, 200_000/w.vertices))
	w.layers, w.slots = int(between(mostLayers/4, mostLayers)), int(between(mostSlots/4, mostSlots))
	if rng.IntN(2) == 0 {
		w.window = time.Duration(between(60, 86_400)) * time.Second
	}
	n.config.sayf("drew %d layers of %d vertices, %.1f m from %d slots, with a window of %v", w.layers, w.vertices, w.gapM, w.slots, w.window)
	return w.setUp(ctx, n)
}
