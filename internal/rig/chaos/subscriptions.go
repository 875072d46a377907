package chaos

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

const (
	overtakeEvery   = 200 * time.Millisecond
	overtakesAtOnce = 40
	// A late write is held for up to longestDelay, and given landingTime more before it is looked for.
	longestDelay, landingTime = time.Second, 500 * time.Millisecond
)

// overtake holds up writes to subscriptions while the opposite write is answered, until stop
// is closed. The later write must stand. These subscriptions are outside the history.
func (s *street) overtake(ctx context.Context, stop <-chan struct{}, j *journal) {
	request := client.SubscriptionRequest{Area: s.area(0, 1)}
	often(stop, overtakeEvery, overtakesAtOnce, func() {
		p, id, wanted := s.providers[rand.N(len(s.providers))], uuid.NewString(), rand.N(2) == 0
		write := func(ctx context.Context, c *client.Client, put bool) error {
			if put {
				return errOf(c.Subscribe(ctx, id, request))
			}
			return c.Unsubscribe(ctx, id)
		}
		defer func() { _ = write(ctx, p.witness, false) }()
		impatient, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		by := rand.N(longestDelay)
		_ = write(late(impatient, by), p.once.WithToken(p.witnessToken).At(rand.N(len(p.Nodes))), !wanted)
		err := write(ctx, p.witness, wanted)
		if err == nil && pause(ctx, by+landingTime) {
			err = p.witness.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/subscriptions/" + id}, nil)
		}
		switch now, found := time.Now().UTC().Format(timeLayout), err == nil; {
		case !answered(err) || ctx.Err() != nil:
		case !found && client.StatusOf(err) != http.StatusNotFound:
			j.fail("valid request rejected", "subscription %s at %s, by %s: %v", id, p.ID, now, err)
		case found != wanted:
			j.fail("late write landed", "subscription %s at %s, by %s: it exists: %t", id, p.ID, now, found)
		default:
			j.locked(func() { j.lateWrites++ })
		}
	})
}
