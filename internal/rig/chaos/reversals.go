package chaos

// This file loses the answer to a call, has a colleague reverse the call, and then repeats it through the Go client's
// retries. The colleague's work must stand, and the repeat gets the first try's verdict or none.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

const (
	reverseEvery, reversalsAtOnce = 200 * time.Millisecond, 10
	reversalLane                  = zoneLane - 2
)

type deafKey struct{}

// deaf returns the context of a try by provider.once whose answer is lost. Its status, if it has one, is put in unheard.
func deaf(ctx context.Context, unheard *int) context.Context {
	return context.WithValue(ctx, deafKey{}, unheard)
}

// reversal is a call and its opposite.
type reversal struct {
	// before is sent first, if it has a Method.
	before, call, reverse client.Request
	// verdict is the status that call must get.
	verdict int
	// read is the path of what they are about, and stands says whether that is live after reverse.
	read   string
	stands bool
}

func (s *street) drawReversal() reversal {
	id, volumes := uuid.NewString(), []client.Volume{s.away(reversalLane, rand.Int())}
	publish := client.Request{Method: http.MethodPut, Path: "/v1/restrictions/" + id, Body: client.RestrictionRequest{Volumes: volumes}}
	file := client.Request{Method: http.MethodPut, Path: "/v1/flights/" + id, Body: client.FlightRequest{Volumes: volumes}}
	lift, cancel := client.Request{Method: http.MethodDelete, Path: publish.Path}, client.Request{Method: http.MethodDelete, Path: file.Path}
	all := []reversal{
		{call: publish, verdict: http.StatusCreated, reverse: lift, read: "/v1/reservations/" + id},
		{before: publish, call: lift, verdict: http.StatusOK, reverse: publish, read: "/v1/reservations/" + id, stands: true},
		{call: cancel, verdict: http.StatusNotFound, reverse: file, read: file.Path, stands: true},
	}
	return all[rand.N(len(all))]
}

// repeatReversed does so until stop is closed. These calls are outside the history.
func (s *street) repeatReversed(ctx context.Context, stop <-chan struct{}, j *journal) {
	home := s.providers[0]
	c := home.unrecorded
	often(stop, reverseEvery, reversalsAtOnce, func() {
		r, unheard := s.drawReversal(), 0
		defer func() { _ = c.Do(ctx, client.Request{Method: http.MethodDelete, Path: r.call.Path}, nil) }()
		if r.before.Method != "" && c.Do(ctx, r.before, nil) != nil {
			return
		}
		lost := home.once.WithToken(home.Credentials.Provider).At(rand.N(len(home.Nodes))).Do(deaf(ctx, &unheard), r.call, nil)
		if unheard != r.verdict || c.Do(ctx, r.reverse, nil) != nil {
			return
		}
		repeated := c.Do(client.SameCall(ctx, lost), r.call, nil)
		var found struct{ State string }
		read := c.Do(ctx, client.Request{Method: http.MethodGet, Path: r.read}, &found)
		isFirstVerdict := client.StatusOf(repeated) == r.verdict || repeated == nil && r.verdict < http.StatusBadRequest
		switch now := time.Now().UTC().Format(timeLayout); {
		case !answered(read):
		case (found.State == client.StateAccepted) != r.stands:
			j.fail("repeat applied twice", "%s %s, by %s: it was reversed, and after its repeat the state is %q", r.call.Method, r.call.Path, now, found.State)
		case answered(repeated) && !isFirstVerdict:
			j.fail("repeat applied twice", "%s %s, by %s: it got %d, and its repeat %v", r.call.Method, r.call.Path, now, r.verdict, repeated)
		default:
			j.locked(func() { j.reversals++ })
		}
	})
}
