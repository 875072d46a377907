package sim

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// flight is what an operator knows of one of its flights. Its writes go one
// at a time, since each needs the token from the last.
type flight struct {
	mu       sync.Mutex
	id       string // set by Load.name
	provider int
	owner    *client.Client
	account  *account // of a scheduled flight
	token    string   // empty while it holds no sky
	volumes  int
	unsure   bool // its last write failed, and may have taken effect
}

// name gives a flight its private id, and the operator that has no limits.
func (l *Load) name(f *flight, provider int, kind string, number int) *flight {
	f.provider, f.owner = provider, l.operators[provider].writes
	f.id = fmt.Sprintf("%s%s-%s-%d", l.operators[provider].marker, kind, l.terms.RunID, number)
	return f
}

func (o *operator) request(id string, volumes []geo.Volume) client.FlightRequest {
	return client.FlightRequest{Volumes: wireVolumes(volumes), Details: o.details(id)}
}

func (o *operator) details(id string) []byte {
	return fmt.Appendf(nil, `{"operator":"%sLarkmoor Parcels","aircraft":"quadcopter, 4.2 kg","purpose":"delivery",`+
		`"payload":{"kind":"parcel","kg":1.3},"order":%q}`, o.marker, id)
}

// put files or changes a flight. A refusal is an answer, not an error.
func (l *Load) put(ctx context.Context, f *flight, volumes []geo.Volume, window time.Duration, s *sample) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	request := l.operators[f.provider].request(f.id, volumes)
	request.DelayUpToS = window.Seconds()
	_, err := l.send(ctx, f, request, s)
	return err
}

// send is put for a whole request. It needs f.mu, and returns nil for a refusal.
func (l *Load) send(ctx context.Context, f *flight, request client.FlightRequest, s *sample) (*client.Flight, error) {
	s.Provider, s.Size = uint8(f.provider), uint16(len(request.Volumes))
	if err := l.recall(ctx, f, s); err != nil {
		return nil, err
	}
	cleared, err := f.owner.Change(ctx, f.id, f.token, request)
	switch {
	case err == nil:
		l.acknowledged.note(cleared.Token, s.Class)
		l.hold(f, cleared)
		s.Crosses = len(cleared.Legs) > 1
		return cleared, nil
	case client.Refusal(err) != nil:
		s.Refused = true
		return nil, nil
	}
	f.unsure = true
	return nil, err
}

// recall makes sure of a flight's token, and notes whether its next plan files it or changes it. It needs f.mu.
func (l *Load) recall(ctx context.Context, f *flight, s *sample) error {
	s.Verb = filed
	if f.unsure {
		known, err := f.owner.Flight(ctx, f.id)
		if err != nil && client.StatusOf(err) != http.StatusNotFound {
			return err
		}
		l.hold(f, known)
	}
	if f.token != "" {
		s.Verb = changed
	}
	return nil
}

// cancel cancels a flight, even one whose plan the pool unexpectedly refused.
func (l *Load) cancel(ctx context.Context, f *flight, s *sample) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	s.Provider, s.Verb = uint8(f.provider), cancelled
	_, err := f.owner.Cancel(ctx, f.id)
	if s.Refused = client.StatusOf(err) == http.StatusNotFound; err != nil && !s.Refused {
		f.unsure = true
		return err
	}
	l.spend(f)
	return nil
}

// spend notes that a flight is cancelled. It needs f.mu.
func (l *Load) spend(f *flight) {
	l.hold(f, nil)
	f.id += "x" // a cancelled id is spent, so a change that this write overtook files a new flight
}

// hold notes what a flight now holds, which is nothing if now is nil. It needs f.mu.
func (l *Load) hold(f *flight, now *client.Flight) {
	if now == nil {
		l.holdVersion(f, "", 0)
	} else {
		l.holdVersion(f, now.Token, len(now.Volumes))
	}
}

func (l *Load) holdVersion(f *flight, token string, volumes int) {
	l.liveVolumes.Add(int64(volumes - f.volumes))
	f.token, f.volumes, f.unsure = token, volumes, false
}

func (f *flight) mayHoldSky() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.token != "" || f.unsure
}
