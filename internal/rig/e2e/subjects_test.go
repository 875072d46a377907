package e2e

import (
	"cmp"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rules/charter"
)

// subject is a USS under its provider's oversight. Each has a degree of longitude to itself.
type subject struct {
	*standardUSS
	admin        *client.Client
	name, bearer string
	lng          float64
}

type intent struct{ id, ovn string }

// disc lasts for ten minutes, from so long ahead.
func (s *subject) disc(north, radiusM float64, ahead time.Duration) object {
	start := time.Now().Add(ahead)
	return extentOf(client.FlightRequest{Volumes: []client.Volume{{
		Circle: &client.Circle{Center: client.LngLat{s.lng, north}, RadiusM: radiusM}, CeilingM: 100, Start: start, End: start.Add(10 * time.Minute),
	}}})
}

// put requires the status. An intent with no OVN is a new one.
func (s *subject) put(want int, i intent, state string, extents ...object) intent {
	s.t.Helper()
	path := strings.TrimSuffix(cmp.Or(i.id, uuid.NewString())+"/"+i.ovn, "/")
	status, answer := s.call(s.bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+path,
		object{"extents": extents, "state": state, "uss_base_url": s.URL, "new_subscription": object{"uss_base_url": s.URL}})
	require.Equal(s.t, want, status, answer.Raw)
	return intent{answer.Get("*.id").String(), answer.Get("*.ovn").String()}
}

func (s *subject) fly(extent object) intent {
	s.t.Helper()
	return s.put(200, s.put(201, intent{}, "Accepted", extent), "Activated", extent)
}

const swarmDegrees = 0.05

// swarm files 60 small intents, within a limit of 1 km²·h.
func (s *subject) swarm(file func(extent object) intent) (intents []intent) {
	s.set(client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 1}})
	for k := range 60 {
		intents = append(intents, file(s.disc(swarmDegrees*float64(k), 100, 0)))
	}
	return intents
}

// stray asks for 1.9 km²·h off nominal for each of a swarm, and returns how many got it.
func (s *subject) stray(intents []intent) (granted int) {
	for k, i := range intents {
		status, answer := s.call(s.bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+i.id+"/"+i.ovn, object{
			"extents": []object{s.disc(swarmDegrees*float64(k), 1900, 0)}, "state": "Nonconforming",
			"uss_base_url": s.URL, "new_subscription": object{"uss_base_url": s.URL},
		})
		require.Contains(s.t, []int{http.StatusOK, http.StatusForbidden}, status, answer.Raw)
		if status == http.StatusOK {
			granted++
		}
	}
	return granted
}

func (s *subject) set(settings client.OperatorSettings) {
	_, err := s.admin.SetOperator(patient(s.t), "f3548:"+s.name, settings)
	require.NoError(s.t, err)
}

// newSubjects starts a pool of one node, and returns what gives it a new subject.
func newSubjects(t *testing.T) func(*testing.T) *subject {
	a := newAuthorisationServer(t)
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], Edit: func(c *charter.Charter) {
		c.Standard.Issuers = []charter.Issuer{{Name: "ecosystem", Provider: c.Providers[0].ID, KeysURL: a.URL + "/keys"}}
	}})
	require.NoError(t, p.Start(patient(t)))
	n, lng := p.Nodes[0], 0.0
	admin, err := n.Client(n.Credentials().Provider)
	require.NoError(t, err)
	t.Cleanup(func() { admin.Close() })
	return func(t *testing.T) *subject {
		lng++
		id := uuid.NewString()
		s := &subject{newStandardUSS(t, n, a.issued), admin, id, a.mint(id, "127.0.0.1", "utm.strategic_coordination utm.conformance_monitoring_sa utm.constraint_management"), lng}
		s.set(client.OperatorSettings{})
		return s
	}
}

// repeating sends every write as a try of one call, whose first try got no answer.
type repeating struct{}

func (repeating) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(client.CallHeader, "one")
	r.Header.Set(client.RepeatsHeader, "1")
	return http.DefaultTransport.RoundTrip(r)
}

func TestTheRepeatOfAnIntentsCancellationGetsItsAnswer(t *testing.T) {
	t.Parallel()
	s := newSubjects(t)(t)
	caller, err := client.New(client.Config{URLs: []string{s.dss.URL}, Token: s.dss.Credentials().Provider, Transport: repeating{}, RetryFor: time.Second})
	require.NoError(t, err)
	defer caller.Close()
	planned := s.put(201, intent{}, "Accepted", s.disc(0, 100, time.Hour))
	first, err := caller.CancelFlightOf(patient(t), planned.id, "")
	require.NoError(t, err)
	again, err := caller.CancelFlightOf(patient(t), planned.id, "")
	require.NoError(t, err)
	require.Equal(t, first, again)
	require.Equal(t, 404, client.StatusOf(errOf(s.admin.CancelFlightOf(patient(t), uuid.NewString(), ""))))

	s.put(201, intent{id: planned.id}, "Accepted", s.disc(0, 100, time.Hour))
	require.ErrorIs(t, errOf(caller.CancelFlightOf(patient(t), planned.id, "")), client.ErrOutcomeUnknown)
	require.NoError(t, errOf(s.admin.Whose(patient(t), planned.id)), "a new intent with that id stands")
}

func TestAProviderOverseesItsSubjects(t *testing.T) {
	t.Parallel()
	newSubject := newSubjects(t)
	run := func(name string, test func(*testing.T, *subject)) {
		t.Run(name, func(t *testing.T) { test(t, newSubject(t)) })
	}

	run("a suspended one looks after only what is in the air", func(t *testing.T, s *subject) {
		now, later, tomorrow := s.disc(0, 100, 0), s.disc(0.1, 100, time.Hour), s.disc(0.2, 100, 24*time.Hour)
		flying, grounded, early := s.fly(now), s.put(201, intent{}, "Accepted", later), s.fly(tomorrow)
		constrain := func() int {
			status, _ := s.call(s.bearer, http.MethodPut, "/dss/v1/constraint_references/"+uuid.NewString(),
				object{"extents": []object{s.disc(0.5, 100, 0)}, "uss_base_url": s.URL})
			return status
		}
		require.Equal(t, 201, constrain())
		s.set(client.OperatorSettings{Suspended: true})
		require.Equal(t, 403, constrain())
		s.put(403, s.put(200, grounded, "Nonconforming", later), "Activated", s.disc(0.3, 100, 0))
		s.put(403, early, "Activated", s.disc(0.3, 100, 0))
		flying = s.put(200, flying, "Contingent", s.disc(0.001, 100, 0))
		s.put(403, flying, "Accepted", tomorrow)
		s.put(200, flying, "Activated", now)
	})

	run("an intent that was contingent is within the limits", func(_ *testing.T, s *subject) {
		s.set(client.OperatorSettings{Limits: client.Limits{VolumeKm2: 1}})
		contingent := s.put(200, s.fly(s.disc(0, 100, 0)), "Contingent", s.disc(0.001, 100, 0))
		s.put(403, contingent, "Accepted", s.disc(0, 2000, 0))
		s.put(403, contingent, "Activated", s.disc(0, 2000, 0))
	})

	run("an off-nominal intent counts neither as a flight nor as sky", func(_ *testing.T, s *subject) {
		s.set(client.OperatorSettings{Limits: client.Limits{Flights: 1, HeldKm2Hours: 1}})
		planned := s.disc(0, 100, 0)
		astray := s.put(200, s.fly(planned), "Nonconforming", planned, s.disc(0, 1000, 0))
		s.put(201, intent{}, "Accepted", s.disc(0.1, 1380, 0)) // It takes all of the limit.
		s.put(200, astray, "Activated", planned)
	})

	for name, suspended := range map[string]bool{"usually": false, "when suspended": true} {
		run("its intents on the ground share one room for hazards, "+name, func(t *testing.T, s *subject) {
			intents := s.swarm(func(extent object) intent { return s.put(201, intent{}, "Accepted", extent) })
			flying := s.fly(s.disc(-0.1, 100, 0))
			s.set(client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 1}, Suspended: suspended})
			require.InDelta(t, 53, s.stray(intents), 1)
			s.put(200, flying, "Contingent", s.disc(-0.1, 1900, 0))
		})
	}

	run("a hazard far larger than a drone needs is within the limits", func(_ *testing.T, s *subject) {
		s.set(client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 1}})
		// Two small volumes make a box 44 km long.
		ends := []object{s.disc(0, 100, 0), s.disc(0.4, 100, 0)}
		flying := s.put(200, s.put(201, intent{}, "Accepted", ends...), "Activated", ends...)
		var closed []object
		for i := range 80 {
			closed = append(closed, s.disc(0.005*float64(i), 1900, 0))
		}
		s.put(403, flying, "Contingent", closed...)
		s.put(200, flying, "Contingent", closed[:20]...)
	})

	run("its intents are listed, found and cancelled", func(t *testing.T, s *subject) {
		plan := s.disc(0, 100, 0)
		flying, planned := s.fly(plan), s.put(201, intent{}, "Accepted", s.disc(0.1, 100, time.Hour))
		var listed []string
		for flight, err := range s.admin.OperatorFlights(patient(t), "f3548:"+s.name, true) {
			require.NoError(t, err)
			listed = append(listed, flight.Reservation)
		}
		require.ElementsMatch(t, []string{flying.id, planned.id}, listed)
		owned, err := s.admin.Whose(patient(t), flying.id)
		require.NoError(t, err)
		require.Equal(t, "f3548:"+s.name, owned.Operator)

		require.NoError(t, errOf(s.admin.CancelFlightOf(patient(t), planned.id, "")))
		require.Equal(t, 428, client.StatusOf(errOf(s.admin.CancelFlightOf(patient(t), flying.id, ""))))
		require.Equal(t, 412, client.StatusOf(errOf(s.admin.CancelFlightOf(patient(t), flying.id, planned.ovn))))
		owned, err = s.admin.CancelFlightOf(patient(t), flying.id, owned.Flight.Token)
		require.NoError(t, err)
		require.EqualValues(t, "cancelled", owned.Flight.State)
		s.put(201, intent{}, "Accepted", s.disc(0.1, 100, time.Hour))
		s.put(409, intent{}, "Accepted", plan) // The drone in the air keeps a hazard.
		s.put(201, intent{}, "Accepted", s.disc(0, 100, 11*time.Minute))
	})
}

func TestASuspendedSubjectCannotBeginAnIntentOffNominal(t *testing.T) {
	t.Parallel()
	s := newSubjects(t)(t)
	s.put(201, intent{}, "Contingent", s.disc(0, 100, 0))
	s.set(client.OperatorSettings{Suspended: true})
	s.put(403, intent{}, "Contingent", s.disc(1, 100, 0))
}

func TestOffNominalIntentsAreHeldToStoredMiB(t *testing.T) {
	t.Parallel()
	newSubject := newSubjects(t)
	for _, state := range []string{"Accepted", "Activated"} {
		s := newSubject(t)
		s.set(client.OperatorSettings{Limits: client.Limits{StoredMiB: 1}})
		var intents []intent
		for k := range 12 {
			intents = append(intents, s.put(201, intent{}, state, s.disc(swarmDegrees*float64(k), 100, 0)))
		}
		status := 0
		for k, i := range intents {
			extents := make([]object, 4000)
			for n := range extents {
				extents[n] = s.disc(swarmDegrees*float64(k)+1e-6*float64(n), 5, 0)
			}
			if status, _ = s.call(s.bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+i.id+"/"+i.ovn, object{
				"extents": extents, "state": "Nonconforming", "uss_base_url": s.URL, "new_subscription": object{"uss_base_url": s.URL},
			}); status != http.StatusOK {
				break
			}
		}
		require.Equal(t, http.StatusForbidden, status, state)
		if last := len(intents) - 1; state == "Activated" { // No limit refuses a true stray.
			s.put(200, intents[last], "Contingent", s.disc(swarmDegrees*float64(last), 500, 0))
		}
	}
}

func TestASubjectIsHeldToItsRateAndItsSubscriptions(t *testing.T) {
	t.Parallel()
	s := newSubjects(t)(t)
	s.set(client.OperatorSettings{Limits: client.Limits{Subscriptions: 1}})
	flying := s.fly(s.disc(0, 100, 0))
	subscribe := func(want int, path string) string {
		status, answer := s.call(s.bearer, http.MethodPut, "/dss/v1/subscriptions/"+path,
			object{"extents": s.disc(0, 100, 0), "uss_base_url": s.URL, "notify_for_operational_intents": true})
		require.Equal(t, want, status, answer.Raw)
		return answer.Get("subscription.id").String() + "/" + answer.Get("subscription.version").String()
	}
	subscribe(200, subscribe(200, uuid.NewString()))
	subscribe(403, uuid.NewString())

	s.set(client.OperatorSettings{Limits: client.Limits{RequestsPerSecond: 1}})
	status := http.StatusOK
	for tries := 0; status == http.StatusOK && tries < 1000; tries++ {
		status, _ = s.call(s.bearer, http.MethodGet, "/dss/v1/operational_intent_references/"+flying.id, nil)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	s.put(200, flying, "Contingent", s.disc(0, 500, 0))
}

func TestConstraintsHaveARoomOfStoredMiB(t *testing.T) {
	t.Parallel()
	s := newSubjects(t)(t)
	s.set(client.OperatorSettings{Limits: client.Limits{StoredMiB: 1}})
	var extents []object
	for k := range 2000 {
		extents = append(extents, s.disc(1e-5*float64(k), 10, time.Hour))
	}
	for granted := 0; ; granted++ {
		require.Less(t, granted, 24)
		status, answer := s.call(s.bearer, http.MethodPut, "/dss/v1/constraint_references/"+uuid.NewString(), object{"extents": extents, "uss_base_url": s.URL})
		if status != http.StatusCreated {
			require.Equal(t, http.StatusForbidden, status, answer.Raw)
			require.Contains(t, answer.Raw, "stored_mib")
			require.Positive(t, granted)
			break
		}
	}
	s.put(201, intent{}, "Accepted", s.disc(0.5, 100, 0))
}
