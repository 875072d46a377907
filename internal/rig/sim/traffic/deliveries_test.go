package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/route"
)

// served is how an index served a hub's orders. The lists are sorted.
type served struct {
	orders, costly, bytes int
	delaysS               []float64
	took                  []time.Duration
}

// serve files two hours of orders in an index that holds nothing else. They are timetables, unless autopilot names one.
func serve(t *testing.T, l Layout, autopilot string, perHour float64, seed uint64) (s served) {
	m, x := larkmoor(t, 1, seed), emptyIndex(t)
	site := m.NewSite(Rand(seed, "site", 0))
	send := func(command []byte) *index.Verdict { return x.Apply("a", x.Prepare("a", command)).(*index.Verdict) }
	for i, after := range meter.Arrivals(Rand(seed, "orders", 0), perHour/3600, 2*time.Hour) {
		send(index.Encode(&index.Clock{Now: m.first + (after - time.Minute).Microseconds()}))
		send(index.Encode(&index.Forget{Through: x.Cursor()}))
		order := site.Order(Rand(seed, "order", i), l, first.Add(after))
		c := &index.Commit{ID: index.NewID(fmt.Appendf(nil, "%16d", i)), Window: DeliveryWindow.Microseconds(), ArchivedThrough: x.Cursor()}
		for _, offer := range append([]client.Alternative{{Route: order.Route}}, order.Alternatives...) {
			if autopilot != "" {
				offer.Route.Aircraft, offer.Route.Autopilot = "", autopilot
			}
			flights, err := route.Fly((*route.Request)(offer.Route), nil)
			require.NoError(t, err)
			for _, f := range flights {
				c.Alternatives = append(c.Alternatives, index.Alternative{Plan: f.Plan})
			}
		}
		c.Plan, c.Alternatives, c.Basis = c.Alternatives[0].Plan, c.Alternatives[1:], x.Seq()
		command, began := index.Encode(c), time.Now()
		v := send(command)
		s.orders, s.bytes, s.took = s.orders+1, s.bytes+len(command), append(s.took, time.Since(began))
		if v.Outcome == index.Costly { // Its node finds the delay, and sends it again from there.
			s.costly++
			v, _ = x.Reader(t.Context()).Check("a", c)
			if c.From, c.Basis = v.Delay, x.Seq(); v.Outcome == index.Done {
				v = send(index.Encode(c))
			}
		}
		require.Contains(t, []index.Outcome{index.Created, index.Refused}, v.Outcome, v.Reason)
		if v.Outcome == index.Created {
			s.delaysS = append(s.delaysS, float64(v.Delay)/1e6)
		}
	}
	require.NoError(t, x.Verify())
	slices.Sort(s.delaysS)
	slices.Sort(s.took)
	return s
}

func (s served) String() string {
	cleared := len(s.delaysS)
	return fmt.Sprintf("%d of %d refused, delay %.0f s and at p95 %.0f s; %d costly, %d bytes, %v and at p99 %v", s.orders-cleared, s.orders,
		s.delaysS[cleared/2], s.delaysS[cleared*95/100], s.costly, s.bytes/s.orders, s.took[s.orders/2].Round(time.Microsecond), s.took[s.orders*99/100].Round(time.Microsecond))
}

func TestAHubClearsEachOrderInOneCommit(t *testing.T) {
	s := serve(t, DeliveryHub, "", 600, 1)
	t.Log(s)
	require.Len(t, s.delaysS, s.orders)
	require.Less(t, s.delaysS[s.orders/2], 45.0)
	require.Zero(t, s.costly)
}

// TestCompareLayouts prints the table in journal/hub-windows.md. A layout's capacity is the highest
// rate, in steps of a tenth, at which three seeds refuse nothing and have median delays within 45 s.
func TestCompareLayouts(t *testing.T) {
	effort.NeedsLong(t)
	for name, change := range map[string]func(*Layout){
		"as flown":           func(*Layout) {},
		"as missions":        func(*Layout) {},
		"one pad":            func(l *Layout) { l.Pads, l.Nearest, l.RadiusM = 1, 1, 0 },
		"6 pads at 75 m":     func(l *Layout) { l.Pads, l.RadiusM = 6, 75 },
		"12 pads at 150 m":   func(l *Layout) { l.Pads, l.RadiusM = 12, 150 },
		"48 pads at 600 m":   func(l *Layout) { l.Pads, l.RadiusM = 48, 600 },
		"five pads offered":  func(l *Layout) { l.Nearest = 5 },
		"one pair of layers": func(l *Layout) { l.LayersM = l.LayersM[:1] },
		"no alternatives":    func(l *Layout) { l.Nearest, l.LayersM = 1, l.LayersM[:1] },
		"default margins":    func(l *Layout) { l.MarginM, l.VerticalM, l.TimeS, l.Tolerance = 30, 10, 30, 0.1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, autopilot := DeliveryHub, map[string]string{"as missions": "ardupilot"}[name]
			change(&l)
			var best []served
			capacity := 0.0
			for perHour := 5 * float64(l.Pads) / 2; ; perHour *= 1.1 {
				runs := []served{serve(t, l, autopilot, max(perHour, 8), 201), serve(t, l, autopilot, max(perHour, 8), 202), serve(t, l, autopilot, max(perHour, 8), 203)}
				if slices.ContainsFunc(runs, func(s served) bool { return len(s.delaysS) < s.orders || s.delaysS[s.orders/2] > 45 }) {
					break
				}
				best, capacity = runs, max(perHour, 8)
			}
			t.Logf("%s: %.0f an hour: %q", name, capacity, best)
		})
	}
}

func TestARoundTripsDroneKeepsToEachPlanThatItMayBeGranted(t *testing.T) {
	site := larkmoor(t, 1, 1).NewSite(Rand(1, "site", 0))
	for i := range 20 {
		flights, err := route.Fly((*route.Request)(site.Order(Rand(1, "order", i), DeliveryHub, first).Route), nil)
		require.NoError(t, err)
		for alternative, f := range flights {
			way := DeliveryHub.RoundTrip(f.Arrivals, alternative)
			departs, lands := way.Times()
			require.True(t, way.Fix(departs.Add(-time.Second)).OnGround && way.Fix(lands).OnGround)
			for now := departs.Add(time.Millisecond); now.Before(lands); now = now.Add(ReportEvery / 2) {
				if fix := way.Fix(now); fix.OnGround || !f.Plan.Contains(fix.At, fix.AltitudeM, now.UnixMicro()) {
					t.Fatalf("%v after its departure, the drone is at %+v", now.Sub(departs), fix)
				}
			}
		}
	}
}
