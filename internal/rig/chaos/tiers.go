package chaos

// This file makes each kind of write that has a tier, repeats it, and notes what each answer says. Imports are zones.go's.
// None may be certified if it was made on a bare majority, and all must be while one provider fails alone.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	tierLane                = 40
	assureEvery, lifeAtOnce = 100 * time.Millisecond, 40
	// longestStep lets a fault begin between two steps of a life, and stepPatience keeps dead providers from holding up the rest.
	longestStep, stepPatience = time.Second, 2 * time.Second
)

// assured is an answer's tier. The change that it tells of was made after from, and the answer came before to.
type assured struct {
	what, tier string
	from, to   time.Time
}

func (j *journal) noteTier(what, tier string, from time.Time) {
	j.locked(func() { j.assured = append(j.assured, assured{what, tier, from, time.Now()}) })
}

// step is a write, and the reads that then show what it has made.
type step struct {
	name  string
	write client.Request
	reads []string
}

// assure takes one thing after another through its life, until stop is closed.
func (s *street) assure(ctx context.Context, stop <-chan struct{}, j *journal) {
	var lives atomic.Int64
	often(stop, assureEvery, lifeAtOnce, func() {
		p, steps := s.life(int(lives.Add(1)))
		for _, step := range steps {
			from := time.Now()
			requests := map[string]client.Request{"a repeat of " + step.name: step.write}
			for _, path := range step.reads {
				requests["GET "+path+", after "+step.name] = client.Request{Method: http.MethodGet, Path: path}
			}
			ask := func(what string, request client.Request) bool {
				ctx, cancel := context.WithTimeout(ctx, stepPatience)
				defer cancel()
				var answer struct{ Assurance string }
				err := p.unrecorded.Do(ctx, request, &answer)
				if unexplained(err) {
					answer.Assurance = err.Error() // which is neither tier
				} else if err != nil {
					return false
				}
				j.locked(func() {
					j.assured = append(j.assured, assured{what + " at " + p.ID, answer.Assurance, from, time.Now()})
				})
				return err == nil
			}
			if !ask(step.name, step.write) {
				return
			}
			for what, request := range requests {
				ask(what, request)
			}
			pause(ctx, rand.N(longestStep))
		}
	})
}

// unexplained reports whether an error is one that neither a lost provider nor an earlier restore of a book can cause.
func unexplained(err error) bool {
	status := client.StatusOf(err)
	return status >= http.StatusBadRequest && status <= http.StatusInternalServerError &&
		!slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusTooManyRequests}, status)
}

// life returns a provider, and writes that each change something that nothing else touches.
func (s *street) life(number int) (*provider, []step) {
	id, volume := uuid.NewString(), s.away(float64(tierLane+10*(number%120)), number)
	p, volumes := s.providers[rand.N(len(s.providers))], []client.Volume{volume}
	send := func(method, path string, body any) client.Request {
		return client.Request{Method: method, Path: path, Body: body}
	}
	flight := "/v1/flights/" + id
	filing := step{"a filing", send(http.MethodPut, flight, planOf(volume)), []string{flight, flight + "/receipt"}}
	declare := func(state string) step {
		return step{"declaring " + state, send(http.MethodPost, flight+"/declare", client.Declaration{State: state}), []string{flight}}
	}
	switch number % 5 {
	case 0:
		return p, []step{filing, {"a cancellation", send(http.MethodDelete, flight, nil), []string{flight}}}
	case 1:
		return p, []step{
			filing, {"an activation", send(http.MethodPost, flight+"/activate", nil), filing.reads},
			declare(client.StateNonconforming), declare(client.StateContingent), {"an end", send(http.MethodPost, flight+"/end", nil), []string{flight}},
		}
	case 2:
		path := "/v1/reservations/" + id
		return p, []step{
			{"a raw commit", send(http.MethodPut, path, client.ReservationRequest{Volumes: volumes}), []string{path, path + "/receipt"}},
			{"a raw removal", send(http.MethodDelete, path, nil), nil},
		}
	case 3:
		path := "/v1/restrictions/" + id
		return s.providers[0], []step{
			{"a restriction", send(http.MethodPut, path, client.RestrictionRequest{Volumes: volumes}), nil},
			{"an admission", send(http.MethodPut, path+"/admits/"+uuid.NewString(), nil), nil},
			{"a lift", send(http.MethodDelete, path, nil), nil},
		}
	}
	start := time.Now().Add(closureAhead - 24*time.Hour + time.Duration(number)*time.Second).Truncate(time.Second)
	terms := map[string][]client.Closure{"closures": {{Start: start, End: start.Add(time.Second), BelowPriority: 1}}}
	return s.providers[len(s.providers)-1], []step{{"new terms", send(http.MethodPut, "/v1/terms", terms), nil}}
}

// judgeTiers returns how many answers could have had only one tier.
func (j *journal) judgeTiers() (judged int) {
	for _, a := range j.assured {
		during := func(o check.Outage) bool { return o.From.Before(a.from) && a.to.Before(o.To) }
		switch {
		case slices.ContainsFunc(j.bare, during):
			judged++
			if a.tier != client.Majority {
				j.fail("tier", "%s said %q by %s, though only a bare majority can hold it", a.what, a.tier, a.to.UTC().Format(timeLayout))
			}
		case slices.ContainsFunc(j.certifying, during):
			judged++
			if a.tier != client.Certified {
				j.fail("tier", "%s said %q by %s, though at most one provider had a fault", a.what, a.tier, a.to.UTC().Format(timeLayout))
			}
		}
	}
	return judged
}
