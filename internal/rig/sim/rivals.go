package sim

// This file asks for the sky at which a drone has reported, in each way that an operator can be cleared.

import (
	"context"
	"fmt"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// rival tries to take one drone's places. It gives back at once whatever it gets.
type rival struct {
	*operator
	tries int
	// booked is a flight that it filed before the drone first reported, and has yet to activate.
	// underWay is one that it has activated high above, with the token of that. Each is empty if there is none.
	booked, underWay, token string
}

func (r *rival) nextID(l *Load, drone *client.Flight) string {
	r.tries++
	return fmt.Sprintf("%s%s-%s-%d", r.marker, l.terms.RunID, drone.Reservation, r.tries)
}

// spot is a few metres of sky round a position.
func spot(at client.Position, in, lasts time.Duration) []geo.Volume {
	sky := column(geo.LngLat{Lng: at.Point[0], Lat: at.Point[1]}, 3, time.Now().Add(in), lasts)
	sky.FloorM, sky.CeilingM = at.AltitudeM-1, at.AltitudeM+1
	return []geo.Volume{sky}
}

// prepareRival files the flights that only a rival who came before the drone's first report can have.
func (l *Load) prepareRival(ctx context.Context, t trip, drone *client.Flight) {
	r, at := t.rival, t.position(t.departure.Add(t.landAfter))
	if id := r.nextID(l, drone); l.rivalsTry(r)(r.writes.File(ctx, id, r.request(id, spot(at, mishapLead+time.Second/2, time.Minute)))) != nil {
		r.booked = id
	}
	at.AltitudeM += 1000
	if id := r.nextID(l, drone); l.rivalsTry(r)(r.writes.File(ctx, id, r.request(id, spot(at, 0, 3*time.Minute)))) != nil {
		r.underWay = id
		if activated := l.rivalsTry(r)(r.writes.Activate(ctx, id)); activated != nil {
			r.token = activated.Token
		}
	}
}

// intrude has the rival ask for a place.
func (l *Load) intrude(ctx context.Context, t trip, drone *client.Flight, at client.Position) {
	r := t.rival
	now := spot(at, -time.Millisecond, 30*time.Second)
	l.fileAndCancel(ctx, r, r.writes, r.nextID(l, drone), now, 0)
	soon := spot(at, oneOf(t.rng, -time.Millisecond, 2*time.Second, 20*time.Second, 65*time.Second), 5*time.Second)
	late := time.Since(t.departure) > t.landAfter-mishapTail
	switch roll := t.rng.IntN(4); {
	case roll == 0:
		l.fileAndCancel(ctx, r, r.second, r.nextID(l, drone), soon, 100)
	case roll == 1 && r.token != "":
		if l.rivalsTry(r)(r.writes.Change(ctx, r.underWay, r.token, r.request(r.underWay, soon))) != nil {
			r.token = ""
		}
	case r.booked != "" && late:
		if l.rivalsTry(r)(r.writes.Activate(ctx, r.booked)) != nil {
			l.rivalsTry(r)(r.writes.End(ctx, r.booked))
			r.booked = ""
		}
	default:
		l.fileAndCancel(ctx, r, r.writes, r.nextID(l, drone), soon, 0)
	}
}

func (l *Load) fileAndCancel(ctx context.Context, r *rival, as *client.Client, id string, sky []geo.Volume, priority int) {
	request := r.request(id, sky)
	if request.Priority = priority; l.rivalsTry(r)(as.File(ctx, id, request)) != nil {
		l.rivalsTry(r)(as.Cancel(ctx, id))
	}
}

// dismissRival cancels what the rival still has.
func (l *Load) dismissRival(ctx context.Context, r *rival) {
	for _, id := range []string{r.booked, r.underWay} {
		if id != "" {
			l.rivalsTry(r)(r.writes.Cancel(ctx, id))
		}
	}
}

// rivalsTry starts to time a request, and returns what takes its answer and gives the flight, or nil.
func (l *Load) rivalsTry(r *rival) func(*client.Flight, error) *client.Flight {
	began := time.Now()
	return func(f *client.Flight, err error) *client.Flight {
		if client.Refusal(err) != nil {
			err = nil
		}
		l.notes.time("flown: a rival's try at the drone's place", began, r.ID, err)
		return f
	}
}
