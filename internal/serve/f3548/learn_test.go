package f3548

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// testUSS is alpha's, and gives out the details that it has been told to.
type testUSS struct {
	*httptest.Server
	details sync.Map
}

func newTestUSS(t *testing.T) *testUSS {
	u := new(testUSS)
	u.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text, ok := u.details.Load(path.Base(r.URL.Path)); ok && strings.HasPrefix(r.Header.Get("Authorization"), "Bearer ey") {
			fmt.Fprint(w, text)
		} else {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(u.Close)
	return u
}

func (u *testUSS) list(c *charter.Charter) {
	c.Standard.NotificationHosts = map[string][]string{"alpha": {u.Listener.Addr().String()}}
}

func (u *testUSS) state(f filed, priority int) {
	u.details.Store(f.id, fmt.Sprintf(`{"operational_intent":{"reference":%s,"details":{"priority":%d}}}`, f.Raw, priority))
}

func (r *rig) learnt(outcome string) float64 {
	return testutil.ToFloat64(r.nodes["alpha"].server.learner.WithLabelValues(outcome))
}

func (r *rig) awaitLearning(outcome string, count float64) {
	r.Helper()
	require.Eventually(r, func() bool { return r.learnt(outcome) >= count }, time.Minute, time.Millisecond, outcome)
}

func TestALearnedPriorityIsOutrankedByHigherOnesAlone(t *testing.T) {
	u := newTestUSS(t)
	r := newRig(t, u.list)
	one, two := twoRivals(r)
	body := with(r.intent(spot{}), "uss_base_url", u.URL)
	f := one.at("bravo").create(body)
	require.Equal(t, index.Refused, r.reserve(spot{}, 100, index.ParseToken(f.ovn())).Outcome)
	u.state(f, 10)
	r.awaitLearning("learned", 1)
	require.JSONEq(t, f.Raw, one.call(200, http.MethodGet, f.path, nil).Get("*_reference").Raw)

	// The details of the old version say nothing of the new one.
	f = one.write(200, f.next, body)
	require.Equal(t, index.Refused, r.reserve(spot{}, 100, index.ParseToken(f.ovn())).Outcome)
	_, err := r.nodes["alpha"].server.learner.fetch(t.Context(), r.nodes["alpha"].machine.Reference(index.ID(uuid.MustParse(f.id))))
	require.ErrorContains(t, err, "no details of the present version")
	u.state(f, 50)
	r.awaitLearning("learned", 2)
	r.reload()
	for _, priority := range []int{0, 49, 50} {
		require.NotEmpty(t, r.reserve(spot{}, priority, index.ParseToken(f.ovn())).Conflicts)
		two.refused(409, with(r.intent(spot{}), "priority", priority, "key", []string{f.ovn()}))
	}
	v := r.reserve(spot{}, 51, index.ParseToken(f.ovn()))
	require.Equal(t, index.Created, v.Outcome)
	require.Empty(t, v.Flags)
	require.Len(t, v.Outranks, 1)

	// A drone in trouble may have raised its priority.
	far := spot{eastM: 5000}
	f = one.create(with(r.intent(far), "uss_base_url", u.URL))
	u.state(f, 0)
	r.awaitLearning("learned", 3)
	one.write(200, f.next, with(r.intentIn("Nonconforming", r.geo(far)), "uss_base_url", u.URL))
	require.NotEmpty(t, r.reserve(far, 50).Conflicts)
}

func TestThePriorityOfAnIntentWhoseWriteHadNoAnswerIsLearned(t *testing.T) {
	t.Parallel()
	u := newTestUSS(t)
	r := newRig(t, u.list)
	one, _ := twoRivals(r)
	id := uuid.New()
	r.apply("alpha", registry.Encode(&wire.Command{
		Id: id[:], Manager: "one", Nonce: id[:], Basis: r.nodes["alpha"].machine.Index().Seq(),
		Action: &wire.Command_PutReference{PutReference: &wire.PutReference{Plan: r.plan(r.geo(spot{})).AppendBinary(nil), Url: u.URL}},
	}))
	f := filed{Result: one.call(200, http.MethodGet, intents+id.String(), nil).Get("*"), id: id.String()}
	u.state(f, 0)
	r.awaitLearning("learned", 1)
	require.Equal(t, index.Created, r.reserve(spot{}, 100, f.token()).Outcome)
}

func TestOnlyAnIntentsOwnProviderGivesItsPriorityAndWithinItsLimit(t *testing.T) {
	u := newTestUSS(t)
	r := newRig(t, u.list)
	one, two := twoRivals(r)
	f := one.create(with(r.intent(spot{}), "uss_base_url", u.URL))
	u.state(f, 101)
	r.awaitLearning("failed", 1)
	id := uuid.MustParse(f.id)
	result := r.apply("bravo", registry.Encode(&wire.Command{
		Id: id[:], Manager: "one", Version: f.ovn(), Nonce: id[:], Action: &wire.Command_LearnPriority{LearnPriority: &wire.LearnPriority{}},
	}))
	require.Equal(t, registry.Forbidden, result.(*registry.Result).Outcome)
	require.Equal(t, index.Refused, r.reserve(spot{}, 100, index.ParseToken(f.ovn())).Outcome)

	two.create(with(r.intent(spot{eastM: 5000}), "uss_base_url", u.URL))
	require.EqualValues(t, 1, testutil.ToFloat64(r.nodes["bravo"].server.learner.WithLabelValues("host_not_listed")))
	_, err := priorityIn([]byte(`{"operational_intent":{"reference":{"ovn":"x"},"details":{"priority":1.2}}}`), "x")
	require.Error(t, err)
}

func TestAtVersion4APlainIntentGoesOverANativeFlightAndIsThenJudged(t *testing.T) {
	for _, c := range []struct {
		native, standard, flags int
		outcome                 string
	}{{0, 100, 1, "learned"}, {0, 0, 1, "not_higher"}, {50, 50, 1, "not_higher"}, {50, 10, 0, "not_higher"}} {
		u := newTestUSS(t)
		r := newRig(t, u.list, plainOverlap, func(c *charter.Charter) { c.SetInForce(4) })
		one, _ := twoRivals(r)
		x, native := r.nodes["bravo"].machine.Index(), r.reserve(spot{}, c.native).Entry
		f := one.create(with(r.intent(spot{}), "uss_base_url", u.URL, "key", []string{native.Token.String()}))
		flags := func() []*index.Entry {
			standing, err := x.Reader(t.Context()).Standing(native)
			require.NoError(t, err)
			return standing.Flags
		}
		require.Len(t, flags(), 1, "its priority is not yet known")
		u.state(f, c.standard)
		r.awaitLearning(c.outcome, 1)
		r.reload()
		require.Len(t, flags(), c.flags)
		require.NoError(t, x.Verify())
		activation := r.native(func(basis uint64) index.Command { return &index.Activate{ID: native.ID, Basis: basis} })
		require.Equal(t, c.flags == 0, activation.Outcome.OK())
	}
}

func TestTheDetailsOfANativeEntryCanBeFetchedWhateverItsID(t *testing.T) {
	if router, _ := definition(); router != nil {
		t.Skip("the standard's definition allows only version 4 ids")
	}
	r := newRig(t)
	one, _ := twoRivals(r)
	plan, err := geo.NewPlan([]geo.Volume{r.geo(spot{})})
	require.NoError(t, err)
	r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: index.ID{1}, Basis: basis, Source: index.FromRaw, Plan: plan}
	})
	id := one.refused(409, r.intent(spot{eastM: 212})).Get("missing_operational_intents.0.id").String()
	ovn := one.call(200, http.MethodGet, "/uss/v1/operational_intents/"+id, nil).Get("*.reference.ovn").String()
	one.create(with(r.intent(spot{eastM: 212}), "key", []string{ovn}))
	one.call(400, http.MethodGet, intents+index.ID{2}.String(), nil)
}

func TestAnImplicitSubscriptionShrinksWhenAnIntentLeaves(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	first := one.create(with(r.intent(spot{}), "new_subscription", implicit))
	id := first.Get("subscription_id").String()
	deleted := one.create(with(r.intent(spot{eastM: 5000, minute: 30}), "subscription_id", id))
	detached := one.create(with(r.intent(spot{eastM: -5000, minute: -30}), "subscription_id", id))
	require.Len(t, one.write(200, detached.next, r.intent(spot{eastM: -5000, minute: -30})).notified(), 1)
	require.Len(t, one.call(200, http.MethodDelete, deleted.next, nil).Get("subscribers").Array(), 1)
	r.reload()
	sub := one.call(200, http.MethodGet, subscriptions+id, nil).Get("subscription")
	require.Equal(t, first.Get("[time_start,time_end]").Raw, sub.Get("[time_start,time_end]").Raw)
	require.Empty(t, one.create(r.intent(spot{eastM: 2500})).notified())
	require.Equal(t, []string{id + "=6"}, one.write(200, first.next, with(r.intent(spot{}), "subscription_id", id)).notified())
}
