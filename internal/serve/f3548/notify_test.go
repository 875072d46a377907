package f3548

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestOneManagersURLsDoNotShutOutAnothers(t *testing.T) {
	t.Parallel()
	t.Run("as subscribed", func(t *testing.T) { twoManagers(t, func(*rig) {}) })
	t.Run("from a snapshot", func(t *testing.T) { twoManagers(t, (*rig).reload) })
}

func twoManagers(t *testing.T, between func(*rig)) {
	t.Parallel()
	heard, stuck := make(chan struct{}, 1), make(chan struct{})
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/modest/uss/v1/operational_intents" {
			heard <- struct{}{}
		} else {
			<-stuck
		}
	}))
	defer receiver.Close()
	defer close(stuck)
	r := newRig(t, func(c *charter.Charter) {
		c.Standard.NotificationHosts = map[string][]string{"alpha": {receiver.Listener.Addr().String()}}
	})
	greedy, modest := r.client("alpha", "greedy", allScopes), r.client("alpha", "modest", allScopes)
	for i := range maxOutboxes {
		greedy.subscribe(r.watch(spot{}, fmt.Sprint(receiver.URL, "/", i)))
	}
	modest.subscribe(r.watch(spot{eastM: 20_000}, receiver.URL+"/modest"))
	between(r)
	r.reserve(spot{}, 0)
	r.reserve(spot{eastM: 20_000}, 0)
	select {
	case <-heard:
	case <-time.After(30 * time.Second):
		t.Fatal("the second manager was never notified")
	}
}

// subscriber is a USS of alpha's, which answers each post once the test has taken it and let it go.
type subscriber struct {
	url   string
	posts chan gjson.Result
	next  chan struct{}
}

func newSubscriber(t *testing.T, edits ...func(*charter.Charter)) (*rig, *subscriber) {
	s := &subscriber{posts: make(chan gjson.Result, 64), next: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		s.posts <- gjson.ParseBytes(body)
		select {
		case <-s.next:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	listed := func(c *charter.Charter) { c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}} }
	return newRig(t, append(edits, listed)...), s
}

func (s *subscriber) post(t *testing.T) gjson.Result {
	t.Helper()
	select {
	case post := <-s.posts:
		return post
	case <-time.After(30 * time.Second):
		t.Fatal("nothing was posted")
		return gjson.Result{}
	}
}

func (r *rig) notifications(outcome string) int {
	return int(testutil.ToFloat64(r.nodes["alpha"].server.notifier.WithLabelValues(outcome)))
}

func TestAURLThatTwoManagersShareHasOneQueue(t *testing.T) {
	r, uss := newSubscriber(t)
	far := spot{eastM: 20_000}
	r.client("alpha", "everyday", allScopes).subscribe(r.watch(spot{}, uss.url))
	r.client("alpha", "rescue", allScopes).subscribe(r.watch(far, uss.url))
	var ids []string
	for _, at := range []spot{{}, {floorM: 50}, far} {
		ids = append(ids, r.reserve(at, 0).Entry.ID.String())
	}
	for _, id := range ids {
		require.Equal(t, id, uss.post(t).Get("operational_intent_id").String())
		require.Never(t, func() bool { return len(uss.posts) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
		uss.next <- struct{}{}
	}
}

func TestANodeThatLosesTheDutyPostsNoMore(t *testing.T) {
	r, uss := newSubscriber(t)
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url))
	for layer := range 4 {
		r.reserve(spot{floorM: 50 * float64(layer)}, 0)
	}
	uss.post(t)
	r.nodes["alpha"].offDuty.Store(true)
	close(uss.next)
	require.Eventually(t, func() bool { return !r.nodes["alpha"].machine.HasListener() && r.notifications("stale") > 0 }, 10*time.Second, time.Millisecond)
	require.Empty(t, uss.posts)

	r.nodes["alpha"].offDuty.Store(false)
	r.awaitNotifiers()
	r.reserve(spot{floorM: 500}, 0)
	require.EqualValues(t, 5, uss.post(t).Get("subscriptions.0.notification_index").Int())
}

func TestUnderCertifiedOnlyNothingIsPostedBeforeItIsCertified(t *testing.T) {
	r, uss := newSubscriber(t, func(c *charter.Charter) { c.CertifiedOnly = true })
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url))
	r.nodes["alpha"].uncertified.Store(true)
	id := r.reserve(spot{}, 0).Entry.ID
	require.Never(t, func() bool { return len(uss.posts) > 0 }, time.Second, 10*time.Millisecond)
	r.nodes["alpha"].uncertified.Store(false)
	require.Equal(t, id.String(), uss.post(t).Get("operational_intent_id").String())
}

func TestNewsIsPostedAcrossAnElectionAndASkippedLogIsCounted(t *testing.T) {
	r, uss := newSubscriber(t)
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url))
	r.nodes["alpha"].leaderless.Store(true)
	time.Sleep(4 * dutyInterval)
	id := r.reserve(spot{}, 0).Entry.ID
	require.Equal(t, id.String(), uss.post(t).Get("operational_intent_id").String())
	r.reload()
	require.Equal(t, 1, r.notifications("missed"))
}

func TestSubscribersHearOfAnIntentThatItsProviderCancels(t *testing.T) {
	r, uss := newSubscriber(t)
	one, two := twoRivals(r)
	one.subscribe(r.watch(spot{}, uss.url))
	f := two.create(r.intent(spot{}))
	id, _ := index.ParseID(f.id)
	bravo, ctx := r.nodes["bravo"].server, attempts.AsDuty(t.Context())
	require.ErrorIs(t, bravo.Cancel(ctx, id, index.Token{1}), provider.ErrIntentChanged)
	require.NoError(t, bravo.Cancel(ctx, id, f.token()))
	require.Equal(t, []any{f.id, 2.0}, uss.post(t).Get("[operational_intent_id,operational_intent,subscriptions.0.notification_index]").Value())
	two.call(404, http.MethodGet, f.path, nil)
}

func TestKnownIssueAPostOnItsWayArrivesLate(t *testing.T) {
	sent, delayed, arrived := make(chan struct{}), make(chan struct{}), make(chan int64, 2)
	uss := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		count := gjson.GetBytes(body, "subscriptions.0.notification_index").Int()
		if count == 1 { // A proxy holds it.
			close(sent)
			<-delayed
		}
		arrived <- count
	}))
	defer uss.Close()
	r := newRig(t, func(c *charter.Charter) { c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}} })
	alpha := r.nodes["alpha"]
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.URL))
	r.reserve(spot{}, 0)
	<-sent
	alpha.offDuty.Store(true)
	require.Eventually(t, func() bool { return !alpha.machine.HasListener() }, time.Minute, time.Millisecond)
	alpha.offDuty.Store(false)
	r.awaitNotifiers()
	r.reserve(spot{floorM: 50}, 0)
	release := time.AfterFunc(10*time.Second, func() { close(delayed) })
	first := <-arrived
	if release.Stop() {
		close(delayed)
	}
	known.Issue(t, first == 1, "a post from before a change of notifier arrived after a later one")
}
