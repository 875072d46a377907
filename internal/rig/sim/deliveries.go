package sim

import (
	"context"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	deliveriesPerHour = 600
	// hubProviders is how many rivals share the hub's pads.
	hubProviders  = 2
	deliveryDelay = "delivery: delay of its departure"
)

// setUpDeliveries has two rivals file an hour of one hub's orders, each as a route with
// its alternatives, in the order in which they would leave. The hour is squeezed into
// the run. At a scale below 1, only its first part is.
func setUpDeliveries(ctx context.Context, l *Load) error {
	seed, period := l.config.Seed, time.Duration(float64(time.Hour)*min(1, max(0.05, l.config.Scale)))
	site := l.metro.NewSite(traffic.Rand(seed, "delivery site", 0))
	leave := meter.Arrivals(traffic.Rand(seed, "deliveries", 0), deliveriesPerHour/time.Hour.Seconds(), period)
	orders, due, flights := make([]client.FlightRequest, len(leave)), make([]time.Duration, len(leave)), l.newFlights(len(leave))
	for i, after := range leave {
		rng := traffic.Rand(seed, "delivery", i)
		f := l.name(&flights[i], rng.IntN(min(hubProviders, len(l.operators))), "d", i)
		orders[i] = site.Order(rng, traffic.DeliveryHub, after)
		orders[i].Details = l.operators[f.provider].request(f.id, nil).Details
		due[i] = l.config.WarmUp + time.Duration(float64(l.config.Duration)*after.Seconds()/period.Seconds())
	}
	delays := make([]*meter.Wait, len(orders))
	l.addStream(due, func(ctx context.Context, i int, s *sample) error {
		flights[i].mu.Lock()
		defer flights[i].mu.Unlock()
		s.Class = roundTrip
		cleared, err := l.send(ctx, &flights[i], orders[i], s)
		if cleared != nil {
			delays[i] = new(meter.WaitOf(time.Duration(cleared.DelayS * float64(time.Second))))
		}
		return err
	})
	l.findings = append(l.findings, func(m *measurement) {
		for _, delay := range delays {
			if delay != nil {
				m.addWaits(deliveryDelay, *delay)
			}
		}
	})
	// The checker learns each route's volumes from these answers. The timed requests do not use them.
	return inParallel(ctx, len(orders), func(ctx context.Context, i int) error {
		for _, offer := range append([]client.Alternative{{Route: orders[i].Route}}, orders[i].Alternatives...) {
			if _, err := l.operators[flights[i].provider].writes.RouteVolumes(ctx, offer.Route); err != nil {
				return err
			}
		}
		return nil
	})
}
