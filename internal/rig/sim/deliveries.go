package sim

// This file files a delivery hub's orders, and flies those that leave during the run.

import (
	"context"
	"sync"
	"sync/atomic"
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

	// The hub opens so long after the warm-up, so that each order is filed before its plan begins.
	hubOpens = 20 * time.Second
	// A drone is activated, and reports from its pad, from boarding before its departure. It does so until unloading after its landing.
	boarding, unloading = 30 * time.Second, 3 * time.Second
)

// deliveries is an hour of one hub's orders.
type deliveries struct {
	*Load
	orders []order
	// These count the flights that were flown.
	refusedAtFirst, lostSlots, tookOff, landed, astray atomic.Int64
}

type order struct {
	*flight
	after   time.Duration // when it would leave, since the hub opened
	request client.FlightRequest
	// granted is nil if the order was refused, and is set before answered is closed.
	granted  *client.Flight
	answered chan struct{}
}

// setUpDeliveries has two rivals file the orders, each as a route with its alternatives, in the order in which they would
// leave. The hour is squeezed into the run. At a scale below 1, only its first part is, though never less than the run.
func setUpDeliveries(_ context.Context, l *Load) error {
	seed, period := l.config.Seed, max(l.config.Duration, time.Duration(float64(time.Hour)*min(1, max(0.05, l.config.Scale))))
	leave := meter.Arrivals(traffic.Rand(seed, "deliveries", 0), deliveriesPerHour/time.Hour.Seconds(), period)
	d := &deliveries{Load: l, orders: make([]order, len(leave))}
	due, flights := make([]time.Duration, len(leave)), l.newFlights(len(leave))
	for i, after := range leave {
		d.orders[i] = order{flight: &flights[i], after: after, answered: make(chan struct{})}
		due[i] = l.config.WarmUp + time.Duration(float64(l.config.Duration)*after.Seconds()/period.Seconds())
	}
	l.addStream(due, d.file)
	l.launches = append(l.launches, d.draw)
	l.findings = append(l.findings, func(m *measurement) { d.find(m, period) })
	if !l.config.Bare {
		l.tasks = append(l.tasks, d.flyAll)
	}
	return nil
}

// draw makes the orders. A bare run's leave after it is over.
func (d *deliveries) draw(ctx context.Context, at time.Time) error {
	opens := at.Add(d.config.WarmUp + hubOpens).Truncate(time.Second)
	if d.config.Bare {
		opens = d.terms.First
	}
	site := d.metro.NewSite(traffic.Rand(d.config.Seed, "delivery site", 0))
	return inParallel(ctx, len(d.orders), func(ctx context.Context, i int) error {
		o, rng := &d.orders[i], traffic.Rand(d.config.Seed, "delivery", i)
		d.name(o.flight, rng.IntN(min(hubProviders, len(d.operators))), "d", i)
		o.request = site.Order(rng, traffic.DeliveryHub, opens.Add(o.after))
		o.request.Details = d.operators[o.provider].request(o.id, nil).Details
		// The checker learns each route's volumes from these answers. The timed requests do not use them.
		for _, offer := range append([]client.Alternative{{Route: o.request.Route}}, o.request.Alternatives...) {
			if _, err := o.owner.RouteVolumes(ctx, offer.Route); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *deliveries) file(ctx context.Context, i int, s *sample) (err error) {
	o := &d.orders[i]
	defer close(o.answered)
	o.mu.Lock()
	defer o.mu.Unlock()
	s.Class = roundTrip
	o.granted, err = d.send(ctx, o.flight, o.request, s)
	return err
}

func (d *deliveries) flyAll(ctx context.Context, _ time.Time) {
	var all sync.WaitGroup
	defer all.Wait()
	for i := range d.orders {
		select {
		case <-d.orders[i].answered:
		case <-ctx.Done():
			return
		}
		if o := &d.orders[i]; o.granted != nil {
			all.Go(func() { d.fly(ctx, o) })
		}
	}
}

// fly has an order's drone report once a second, until it has been unloaded or the run is over.
func (d *deliveries) fly(ctx context.Context, o *order) {
	way, provider := traffic.DeliveryHub.RoundTrip(o.granted.Arrivals, o.granted.Alternative), d.operators[o.provider].ID
	departs, lands := way.Times()
	if !d.board(ctx, o, departs) {
		return
	}
	for due := time.Now(); due.Before(lands.Add(unloading)) && d.await(ctx, due); due = due.Add(traffic.ReportEvery) {
		at := wirePosition(way.Fix(due), due)
		answer, err := o.owner.ReportPosition(ctx, o.id, at)
		d.notes.time("delivery: report, "+at.Status, due, provider, err)
		if err == nil && at.Status == client.StatusAirborne && !answer.Conforming {
			d.astray.Add(1)
		}
	}
	over := time.Now()
	if over.After(departs) {
		d.tookOff.Add(1)
	}
	if over.After(lands) {
		d.landed.Add(1)
	}
	_, err := o.owner.End(ctx, o.id)
	if d.notes.time("delivery: ending", over, provider, err); err == nil {
		d.hold(o.flight, nil)
	}
}

// board activates an order's flight. If that is refused, it asks again each second until the drone should leave.
func (d *deliveries) board(ctx context.Context, o *order, departs time.Time) bool {
	due := time.Now().Add(max(0, time.Until(departs)-boarding))
	for tries := 0; d.await(ctx, due); tries, due = tries+1, due.Add(time.Second) {
		_, err := o.owner.Activate(ctx, o.id)
		if client.Refusal(err) == nil {
			d.notes.time("delivery: activation", due, d.operators[o.provider].ID, err)
			return err == nil
		}
		if tries == 0 {
			d.refusedAtFirst.Add(1)
		}
		if !due.Before(departs) {
			d.lostSlots.Add(1)
			break
		}
	}
	return false
}

// await waits for a time, and reports whether that is within the run.
func (d *deliveries) await(ctx context.Context, due time.Time) bool {
	return due.Before(d.ends) && pause(ctx, time.Until(due))
}

func (d *deliveries) find(m *measurement, period time.Duration) {
	cleared := 0
	for _, o := range d.orders {
		if o.granted != nil {
			cleared++
			m.addWaits(deliveryDelay, meter.WaitOf(time.Duration(o.granted.DelayS*float64(time.Second))))
		}
	}
	m.addCount("deliveries: ordered, for each hour", int(float64(len(d.orders))/period.Hours()))
	m.addCount("deliveries: cleared, for each hour", int(float64(cleared)/period.Hours()))
	for name, count := range map[string]*atomic.Int64{
		"activations refused at first": &d.refusedAtFirst, "slots lost to refused activations": &d.lostSlots,
		"took off": &d.tookOff, "landed": &d.landed, "reports from the air called astray": &d.astray,
	} {
		m.addCount("deliveries: "+name, int(count.Load()))
	}
}
