package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
)

const (
	// Each provider begins a tenure this often, on average, while it has fewer than tenuresAtOnce.
	tenureEvery   = time.Second
	tenuresAtOnce = 8
	// longestTenure lets faults begin while nodes know the credential.
	longestTenure = 3 * time.Second
	// tenantLane is the first provider's, beside those of the obstacles.
	tenantLane = 8
)

// tenure is the life of one credential, outside the history. The provider's
// witness is of the same operator, and so sees what the credential has changed.
type tenure struct {
	*provider
	journal *journal
	// rival is drawn from all the providers, since any of them takes a pass.
	rival *provider
	// plan returns one that meets no other.
	plan func() client.FlightRequest
	// kept is a flight that no use may change.
	kept   *client.Flight
	holder *client.Client
	// revoking is set before the revocation is sent, and revoked once it is answered.
	revoking, revoked atomic.Bool
}

// use is a request with the credential. id is free for whatever it makes.
type use struct {
	name string
	send func(ctx context.Context, c *client.Client, id string) error
}

// churn issues, uses and revokes credentials at each provider, until stop is closed.
func (s *street) churn(ctx context.Context, stop <-chan struct{}, j *journal) {
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for i, p := range s.providers {
		var plans atomic.Int64
		plan := func() client.FlightRequest { return planOf(s.away(float64(tenantLane+i), int(plans.Add(1)))) }
		lanes.Go(func() {
			often(stop, tenureEvery, tenuresAtOnce, func() {
				(&tenure{provider: p, rival: s.providers[rand.N(len(s.providers))], journal: j, plan: plan}).run(ctx)
			})
		})
	}
}

// often starts do at random intervals until stop is closed, and waits for it. It skips a turn while atOnce are running.
func often(stop <-chan struct{}, every time.Duration, atOnce int, do func()) {
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for {
		select {
		case <-stop:
			_ = calls.Wait() // None returns an error.
			return
		case <-time.After(rand.N(2 * every)):
			calls.TryGo(func() error { do(); return nil })
		}
	}
}

func (t *tenure) run(ctx context.Context) {
	id := uuid.NewString()
	defer t.cancel(ctx, id)
	var err error
	if t.kept, err = t.witness.File(ctx, id, t.plan()); !t.succeeded("a filing", err) {
		return
	}
	issued, err := t.unrecorded.IssueCredential(ctx, client.CredentialRequest{Operator: tenantOperator})
	if !t.succeeded("issuing", err) {
		return
	}
	t.holder = t.once.WithToken(issued.Token)
	flown := uuid.NewString()
	defer t.cancel(ctx, flown)
	leaked := t.leak(ctx, flown)
	var uses sync.WaitGroup
	atEveryNode := func(list ...use) {
		for node := range t.Nodes {
			for _, u := range list {
				uses.Go(func() { t.try(ctx, node, u) })
			}
		}
	}
	harmless := t.harmless()
	atEveryNode(harmless[rand.N(len(harmless))])
	pause(ctx, rand.N(longestTenure))
	t.revoking.Store(true)
	atEveryNode(harmless[0]) // These race with the revocation.
	resealed, err := t.revoke(ctx, issued.ID)
	if t.succeeded("revoking", err) {
		t.revoked.Store(true)
		atEveryNode(append(harmless, t.harmful()...)...)
	}
	if leaked != nil && resealed { // A repeat, or the provider's upkeep, would soon hide an early 200.
		t.tryPasses(ctx, leaked)
	}
	uses.Wait()
	if leaked != nil && t.revoked.Load() && t.unrecorded.RevokeCredential(ctx, issued.ID) == nil {
		t.tryPasses(ctx, leaked)
	}
	if f, err := t.witness.Flight(ctx, id); t.succeeded("a read", err) && (f.Token != t.kept.Token || f.State != t.kept.State) {
		t.fail("revoked credential changed something", "flight %s is %s, with another token", id, f.State)
	}
}

// leak activates a flight, and returns it as the credential has read it, or nil.
func (t *tenure) leak(ctx context.Context, id string) *client.Flight {
	if !t.succeeded("a filing", errOf(t.witness.File(ctx, id, t.plan()))) || !t.succeeded("an activation", errOf(t.witness.Activate(ctx, id))) {
		return nil
	}
	f, err := t.holder.Flight(ctx, id)
	if !t.succeeded("a read", err) {
		return nil
	}
	return f
}

// tryPasses tries to end a flight with what a credential had read, once its revocation has been answered with 200.
func (t *tenure) tryPasses(ctx context.Context, f *client.Flight) {
	var tries sync.WaitGroup
	defer tries.Wait()
	for node := range t.Nodes {
		tries.Go(func() { t.tryPass(ctx, t.provider, node, f) })
	}
	tries.Go(func() { t.tryPass(ctx, t.rival, rand.N(len(t.rival.Nodes)), f) })
}

func (t *tenure) tryPass(ctx context.Context, at *provider, node int, f *client.Flight) {
	_, err := at.once.At(node).EndWithSecret(ctx, f.Reservation, f.Pass, f.EndSecret)
	switch status := client.StatusOf(err); {
	case status == http.StatusUnauthorized:
		t.journal.locked(func() { t.journal.revokedPasses++ })
	case answered(err) && status != http.StatusGone: // It may have run out.
		t.fail("revoked pass taken", "ending flight %s at %s got %v", f.ID, at.Nodes[node].Name, cmp.Or(err, errors.New("what it asked for")))
	}
}

// revoke returns as soon as a node says that the credential is refused, so that it is also tried while the pool is away.
// resealed says that the answer was 200.
func (t *tenure) revoke(ctx context.Context, id string) (resealed bool, err error) {
	err = t.once.WithToken(t.Credentials.Provider).RevokeCredential(ctx, id)
	if !answered(err) && !errors.Is(err, client.ErrPassesPending) {
		err = t.unrecorded.RevokeCredential(ctx, id)
	}
	if errors.Is(err, client.ErrPassesPending) {
		return false, nil
	}
	return err == nil, err
}

// harmless lists the uses that leave the kept flight alone. The first is a filing.
func (t *tenure) harmless() []use {
	return []use{
		{filing, func(ctx context.Context, c *client.Client, id string) error { return errOf(c.File(ctx, id, t.plan())) }},
		{"a read", func(ctx context.Context, c *client.Client, _ string) error { return errOf(c.Flight(ctx, t.kept.ID)) }},
		{"a dry run", func(ctx context.Context, c *client.Client, _ string) error { return errOf(c.Check(ctx, t.plan())) }},
		{"a query", func(ctx context.Context, c *client.Client, _ string) error {
			return errOf(c.Query(ctx, client.Area{Polygon: t.kept.Volumes[0].Polygon}))
		}},
		{"a list", func(ctx context.Context, c *client.Client, _ string) error {
			return c.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/subscriptions"}, nil)
		}},
	}
}

const filing = "a filing"

func (t *tenure) harmful() []use {
	return []use{
		{"an activation", func(ctx context.Context, c *client.Client, _ string) error { return errOf(c.Activate(ctx, t.kept.ID)) }},
		{"a cancellation", func(ctx context.Context, c *client.Client, _ string) error { return errOf(c.Cancel(ctx, t.kept.ID)) }},
	}
}

// try makes one attempt of a use, and judges it.
func (t *tenure) try(ctx context.Context, node int, u use) {
	id, revoked := uuid.NewString(), t.revoked.Load()
	what := fmt.Sprintf("%s at %s, sent at %s,", u.name, t.Nodes[node].Name, time.Now().UTC().Format(timeLayout))
	if rand.N(4) == 0 {
		ctx = plainly(ctx)
	}
	err := u.send(ctx, t.holder.At(node), id)
	refused := client.StatusOf(err) == http.StatusUnauthorized
	switch {
	case refused && !t.revoking.Load():
		t.fail("live credential refused", "%s got %v", what, err)
	case revoked && answered(err) && !refused:
		t.fail("revoked credential taken", "%s got %v", what, cmp.Or(err, errors.New("what it asked for")))
	case !revoked && !refused:
		t.succeeded(what, err)
	case refused && revoked:
		t.journal.locked(func() { t.journal.revokedUses++ })
	}
	if u.name != filing {
		return
	}
	if refused || revoked {
		if _, err := t.witness.Flight(ctx, id); err == nil {
			t.fail("revoked credential changed something", "%s made flight %s", what, id)
		}
	} else {
		t.cancel(ctx, id)
	}
}

// succeeded fails the run if a valid request was rejected. A conflict is no
// rejection, since a filing that got no answer may have been left behind.
func (t *tenure) succeeded(what string, err error) bool {
	if err != nil && answered(err) && client.Refusal(err) == nil {
		t.fail("valid request rejected", "%s: %v", what, err)
	}
	return err == nil
}

func (t *tenure) cancel(ctx context.Context, id string) { _, _ = t.witness.Cancel(ctx, id) }

func (t *tenure) fail(kind, format string, args ...any) {
	t.journal.fail(kind, "%s, by %s: %s", t.ID, time.Now().UTC().Format(timeLayout), fmt.Sprintf(format, args...))
}

func errOf[T any](_ T, err error) error { return err }
