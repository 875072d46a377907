package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/pads"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/detour"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/route"
)

// caughtBy flies east along the equator at 125 m. Once the drone is at longitude 0.0105, 800 m are closed round a point 500 m ahead of it.
func (w world) caughtBy(a *node, change func(*client.Route)) {
	line := &client.Route{
		Waypoints: [][]float64{{0.01, 0, 125}, {0.04, 0, 125}}, Above: client.AboveEllipsoid, TakesOff: new(false), Lands: new(false),
		GroundM: []float64{50, 60}, SpeedMS: new(15.0), Depart: time.Now(),
	}
	change(line)
	flights, err := route.Fly((*route.Request)(line), nil)
	require.NoError(w, err)
	r := new(provider.Request)
	r.OfferRoute(line, flights[0].Plan)
	w.file(a, operator, "f", r)
	_, err = a.Activate(w.ctx(), operator, "f", "")
	require.NoError(w, err)
	w.report(a, at(0.0105))
	require.Nil(w, w.wayOut(a), "nothing has caught it")
	_, _, err = a.Restrict(w.ctx(), provider.Caller{Operator: "fire", Authority: providertest.Authority}, index.ID{1}, "", w.disc(0.015, 0, 800), index.Notice{})
	require.NoError(w, err)
	w.wait(time.Second)
	w.report(a, at(0.0105))
}

func (w world) disc(lng, lat, radiusM float64) *geo.Plan {
	now := time.Now().UnixMicro()
	plan, err := geo.NewPlan([]geo.Volume{{Center: geo.LngLat{Lng: lng, Lat: lat}, RadiusM: radiusM, FloorM: -100, CeilingM: 500, Start: now, End: now + 3600e6}})
	require.NoError(w, err)
	return plan
}

func (w world) wayOut(a *node) *detour.WayOut {
	ways := w.waysOut(a)
	require.NoError(w, ways.Unknown)
	return ways.Offer
}

func (w world) waysOut(a *node) provider.WaysOut {
	return provider.WaysOutOf(w.ctx(), a.Provider, w.read(a, "f"), nil)
}

func (w world) take(a *node, way *detour.WayOut) {
	w.file(a, operator, "f", replacing(w.read(a, "f"), &provider.Request{Plan: way.Plan, WayOut: detour.WayOf(way.Directions, way.Plan)}))
}

func TestACaughtDroneIsOfferedTheShortestWayOut(t *testing.T) {
	inPool(t, options{BookVersion: 6}, func(w world) {
		a := w.Node("alpha-1")
		w.caughtBy(a, func(*client.Route) {})
		way := w.wayOut(a)
		require.Equal(w, []any{client.WayExit, 15.0}, []any{way.Kind, way.SpeedMS})
		require.InDelta(w, 355, way.DistanceM, 10, "the edge is 300 m behind it")

		w.wait(2 * time.Second)
		w.report(a, at(0.01077)) // It has flown on meanwhile.
		w.take(a, way)
		require.Nil(w, w.wayOut(a), "it is leaving")
		for lng := 0.01077; lng > way.Waypoints[1][0]; lng -= 0.000135 {
			w.wait(time.Second)
			w.report(a, at(lng))
		}
		require.Equal(w, client.StateActivated, w.read(a, "f").Entry.State.String())
	})
}

func TestAWayOutPassesOtherFlightsOrElseLands(t *testing.T) {
	for kind, others := range map[string][][3]float64{
		client.WayExit:    {{0.008, 0, 40}},
		client.WayLanding: {{0.0005, 0, 900}, {0.012, 0.0097, 900}, {0.012, -0.0097, 900}},
	} {
		inPool(t, options{BookVersion: 6}, func(w world) {
			a := w.Node("alpha-1")
			var discs []geo.Volume
			for _, other := range others {
				discs = append(discs, w.disc(other[0], other[1], other[2]).Volume(0))
			}
			plan, err := geo.NewPlan(discs)
			require.NoError(w, err)
			w.file(w.Node("bravo-1"), operator, "beside", &provider.Request{Plan: plan})
			w.caughtBy(a, func(*client.Route) {})
			way := w.wayOut(a)
			require.Equal(w, kind, way.Kind)
			require.True(w, kind == client.WayLanding || way.DistanceM > 365, "it does not go straight back")
			w.take(a, way)
		})
	}
}

func TestAWayOutKeepsClearOfARivalsPad(t *testing.T) {
	sharedRegion := func(c *charter.Charter) { c.Providers[1].Region = c.Providers[0].Region }
	inPool(t, options{BookVersion: 6, Charter: sharedRegion}, func(w world) {
		a, owner := w.Node("alpha-1"), w.Node("bravo-1")
		v := w.disc(0.0075, 0, 40).Volume(0)
		v.FloorM, v.CeilingM = 100, 160
		space, err := geo.NewPlan([]geo.Volume{v})
		require.NoError(w, err)
		registrar := pads.Registrar{Index: owner.Index, Fresh: owner.Fresh, Writer: owner.Writes}
		_, err = registrar.Put(w.ctx(), provider.Caller{Provider: true}, index.Pad{ID: index.ID{2}, Space: space})
		require.NoError(w, err)
		w.caughtBy(a, func(*client.Route) {})
		way := w.wayOut(a)
		require.Equal(w, client.WayExit, way.Kind)
		require.Greater(w, way.DistanceM, 365.0, "it does not go straight back")
		w.take(a, way)
	})
}

func TestADroneThatIsLowIsOfferedOnlyALanding(t *testing.T) {
	inPool(t, options{BookVersion: 6}, func(w world) {
		a := w.Node("alpha-1")
		w.caughtBy(a, func(r *client.Route) { r.GroundM = []float64{100, 110} })
		way := w.wayOut(a)
		require.Equal(w, client.WayLanding, way.Kind)
		require.True(w, way.Plan.Contains(geo.LngLat{Lng: 0.0105}, 100, time.Now().Add(40*time.Second).UnixMicro()))
		w.take(a, way)
	})
}

func TestNoWayOutIsOfferedToAnAeroplaneOrFromAnOldReport(t *testing.T) {
	for _, aircraft := range []string{"aeroplane", "copter"} {
		inPool(t, options{BookVersion: 6}, func(w world) {
			a := w.Node("alpha-1")
			w.caughtBy(a, func(r *client.Route) { r.Aircraft = aircraft })
			require.Equal(w, aircraft == "copter", w.wayOut(a) != nil)
			w.wait(16 * time.Second)
			require.Nil(w, w.wayOut(a))
		})
	}
}

func TestAWayOutIsShownOnceTakenAndASecondKeepsTheRoute(t *testing.T) {
	inPool(t, options{BookVersion: 6}, func(w world) {
		a := w.Node("alpha-1")
		w.caughtBy(a, func(r *client.Route) { r.SpeedMS, r.MarginM = new(7.0), new(20.0) })
		first := w.wayOut(a)
		w.take(a, first)
		w.wait(55 * time.Second)
		hover := at(first.Waypoints[1][0])
		w.report(a, hover)
		leaving := w.waysOut(a).Leaving
		require.Equal(w, []any{first.Waypoints, true}, []any{leaving.Waypoints, leaving.Taken})

		_, _, err := a.Restrict(w.ctx(), provider.Caller{Operator: "fire", Authority: providertest.Authority}, index.ID{2}, "", w.disc(hover.Point.Lng, 0.001, 300), index.Notice{})
		require.NoError(w, err)
		w.wait(time.Second)
		w.report(a, at(hover.Point.Lng))
		ways := w.waysOut(a)
		require.Contains(w, ways.Leaving.Breaks, client.BreaksClosure)
		require.Equal(w, []any{client.WayExit, 7.0, 20.0}, []any{ways.Offer.Kind, ways.Offer.SpeedMS, ways.Offer.MarginM})
	})
}

func TestAnAeroplaneStaysOneThroughChangesToVolumes(t *testing.T) {
	inPool(t, options{BookVersion: 6}, func(w world) {
		a := w.Node("alpha-1")
		w.caughtBy(a, func(r *client.Route) { r.Aircraft = "aeroplane" })
		volumes := w.read(a, "f").Entry.Plan.Volumes()
		shorter, err := geo.NewPlan(volumes[:len(volumes)-1])
		require.NoError(w, err)
		w.file(a, operator, "f", replacing(w.read(a, "f"), &provider.Request{Plan: shorter}))
		w.file(a, operator, "f", &provider.Request{Plan: shorter}) // A repeat needs no token.
		for lng := 0.0105; lng < 0.018; lng += 0.000135 {          // The sweep passes meanwhile.
			w.wait(time.Second)
			w.report(a, at(lng))
			require.Nil(w, w.wayOut(a))
		}
	})
}

func TestANodeThatHasMissedAReportOffersNoWayOutFromAnOlderOne(t *testing.T) {
	inPool(t, options{BookVersion: 6, Nodes: 2}, func(w world) {
		taker, reader := w.Node("alpha-1"), w.Node("alpha-2")
		w.caughtBy(taker, func(*client.Route) {})
		w.wait(time.Second)
		require.Equal(w, 0.0105, w.wayOut(reader).Waypoints[0][0])
		taker.DropMessages(func(string) bool { return true })
		w.report(taker, at(0.01055)) // It is in the same volume.
		ways := w.waysOut(reader)
		require.Nil(w, ways.Offer)
		require.ErrorContains(w, ways.Unknown, "missed the drone's last report")
		require.Equal(w, 0.01055, w.wayOut(taker).Waypoints[0][0])
	})
}

func TestOnlyAnAircraftThatWasGrantedWingsHasRoomToTurnAway(t *testing.T) {
	for _, aircraft := range []string{"aeroplane", "vtol", "copter"} {
		for _, speedMS := range []float64{15, 20, 30} {
			inPool(t, options{BookVersion: 6}, func(w world) {
				a := w.Node("alpha-1")
				var back client.Route
				w.caughtBy(a, func(r *client.Route) {
					r.Aircraft, r.SpeedMS, r.Waypoints[0][0], r.Depart = aircraft, &speedMS, 0.001, time.Now().Add(-time.Duration(1000/speedMS)*time.Second)
					back = *r
				})
				turnsTo := func(lng, lat float64) bool {
					back.Aircraft, back.Waypoints, back.Depart = "aeroplane", [][]float64{{0.0105, 0, 125}, {lng, lat, 125}}, time.Now()
					flights, err := route.FlyAloft((*route.Request)(&back), nil)
					require.NoError(w, err)
					_, _, err = a.File(w.ctx(), operator, "f", replacing(w.read(a, "f"), &provider.Request{Plan: flights[0].Plan}))
					return err == nil
				}
				require.False(w, turnsTo(0.04, 0.015), "%s at %v crosses the closure", aircraft, speedMS)
				require.Equal(w, aircraft != "copter", turnsTo(0.0105, 0.02), "%s at %v turns north", aircraft, speedMS)
				require.Equal(w, aircraft != "copter", turnsTo(-0.01, 0), "%s at %v turns back", aircraft, speedMS)
			})
		}
	}
}
