package sim

// This file sends the scheduled writes. Their requests are encoded before the timing starts.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/compact"
	"github.com/airpact/airpact/internal/rig/sim/sender"
	"github.com/airpact/airpact/internal/rules/geo"
)

// writer sends this part's share of a schedule.
type writer struct {
	*Load
	*schedule
	byNumber []flight
	// packs is set once a node has answered with a flight in the compact form. Those of v0.4.0 and earlier may not take one.
	packs atomic.Bool
}

func (l *Load) newWriter(s *schedule) *writer {
	wr := &writer{Load: l, schedule: s, byNumber: l.newFlights(s.flights)}
	for _, w := range slices.Concat(s.preload, s.timed) {
		if f := &wr.byNumber[w.Flight]; f.id == "" {
			l.name(f, int(w.Provider), "f", w.Flight).account = l.account(f.provider, "flight's operator", w.Flight)
			f.owner = f.account.writes
		}
	}
	return wr
}

func (wr *writer) sendPreload(ctx context.Context) error {
	return inParallel(ctx, len(wr.preload), func(ctx context.Context, i int) error {
		w := wr.preload[i]
		wr.encode(&w, i)
		return wr.send(ctx, &w, new(sample))
	})
}

// stream encodes the timed writes.
func (wr *writer) stream() *stream {
	due := make([]time.Duration, len(wr.timed))
	onAllCores(len(due), func(from, to int) {
		for i := from; i < to; i++ {
			due[i] = wr.timed[i].Due
			wr.encode(&wr.timed[i], i)
		}
	})
	return newBareStream(due, func(ctx context.Context, i int, s *sample) error { return wr.send(ctx, &wr.timed[i], s) })
}

func (wr *writer) volumesOf(w *write) []geo.Volume {
	return readVolumes(w.Volumes, wr.terms.First.Sub(drawnFirst).Microseconds())
}

// encode gives the nth write a body, unless the Go client is to send it.
func (wr *writer) encode(w *write, n int) {
	if wr.config.viaClient(n) {
		return
	}
	if w.body = []byte{}; w.Count == 0 {
		return
	}
	o, id, volumes := wr.operators[w.Provider], wr.byNumber[w.Flight].id, wr.volumesOf(w)
	if wr.packs.Load() {
		w.body = fmt.Appendf(compact.AppendText([]byte{compact.Format}, string(appendVolumes(nil, volumes...))), `{"details":%s}`, o.details(id))
	} else {
		w.body, _ = json.Marshal(o.request(id, volumes)) // Its numbers are finite.
	}
	w.Volumes = nil
}

func (wr *writer) send(ctx context.Context, w *write, s *sample) error {
	f := &wr.byNumber[w.Flight]
	s.Class, s.Metro, s.Bursts = w.Class, w.Metro, f.account.bursts
	switch {
	case w.body != nil:
		return wr.sendEncoded(ctx, f, w, s)
	case w.Count == 0:
		return wr.cancel(s.viaClient(ctx), f, s)
	}
	return wr.put(s.viaClient(ctx), f, wr.volumesOf(w), 0, s)
}

// sendEncoded is put or cancel through the sender. It reads only the token of an answer, and counts its legs.
func (wr *writer) sendEncoded(ctx context.Context, f *flight, w *write, s *sample) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	request := sender.Request{Method: http.MethodDelete, Path: "/v1/flights/" + f.id, TakesCompact: true}
	s.Provider, s.Verb = w.Provider, cancelled
	if w.Count > 0 {
		s.Size = w.Count
		if err := wr.recall(ctx, f, s); err != nil {
			return err
		}
		request.Method, request.IfMatch, request.Body = http.MethodPut, f.token, w.body
	}
	var unexpected error
	retries, err := f.account.sendWrites.Do(ctx, request, func(status int, answer []byte) {
		s.Refused = status >= http.StatusBadRequest
		switch {
		case w.Count == 0 && status != http.StatusConflict:
			wr.spend(f)
		case w.Count == 0 || status == http.StatusNotFound:
			unexpected = fmt.Errorf("%s %s got %d: %.300s", request.Method, request.Path, status, answer)
		case !s.Refused:
			answer = wr.afterVolumes(answer)
			token := string(quotedAfter(answer, `"token":"`))
			wr.acknowledged.note(token, s.Class)
			wr.holdVersion(f, token, int(w.Count))
			s.Crosses = bytes.Count(answer, []byte(`"region":`)) > 1
		}
	})
	if s.addRetries(retries); err == nil {
		err = unexpected
	}
	f.unsure = f.unsure || err != nil
	return err
}

// afterVolumes returns the JSON of a flight that may be in the compact form.
func (wr *writer) afterVolumes(answer []byte) []byte {
	in := compact.Open(answer)
	if in.Text(); in.Err() != nil {
		return answer
	}
	if !wr.packs.Load() {
		wr.packs.Store(true)
	}
	return in.Rest
}
