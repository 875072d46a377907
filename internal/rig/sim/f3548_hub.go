package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

// StandardHub is the scenario in which intents overlap at one hub. Its pool needs plain_overlap.
const StandardHub = "f3548-hub"

// A racer gives a write up after raceTries.
const racers, raceTries = 16, 11

// hubRace is USSs that each rewrite one intent as fast as they can, all in the same sky. They do
// only what the standard says: query, get each OVN from its manager, write, and after a 409 begin again.
type hubRace struct {
	*standardLoad
	area geo.Volume
	plan *geo.Plan

	// These are guarded by mu.
	ovns    map[versionName]string
	commits []raceCommit
	samples []sample
}

// raceCommit is an accepted write, with the version of each racer's intent that its key held.
type raceCommit struct {
	versionName
	key [racers]uint16
}

func (l *standardLoad) setUpRace(context.Context) (err error) {
	r := &hubRace{standardLoad: l, area: l.busiestHub(), ovns: map[versionName]string{}}
	r.area.FloorM, r.area.CeilingM = 0, 120
	r.area.Start, r.area.End = l.terms.First.UnixMicro(), l.terms.First.Add(time.Minute).UnixMicro()
	r.plan, err = geo.NewPlan([]geo.Volume{r.area})
	l.intents, l.known, l.history.mayOverlap = make([]intent, racers), make([]knownIntent, racers), true
	for i := range racers {
		w := traffic.Write{Flight: i, Provider: i % len(l.usses)}
		l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) { r.race(ctx, w, start) })
		l.undo = append(l.undo, func(ctx context.Context) error { return l.write(ctx, w, new(sample)) })
	}
	l.findings = append(l.findings, func(m *measurement) {
		m.Samples = append(m.Samples, r.samples...)
		r.checkKeys()
	})
	return err
}

func (r *hubRace) race(ctx context.Context, w traffic.Write, start time.Time) {
	w.Plan = r.plan
	for began := time.Now(); began.Before(r.ends) && ctx.Err() == nil; began = time.Now() {
		s := sample{Class: hub, Provider: uint8(w.Provider), Verb: changed, DueMs: int32(began.Sub(start).Milliseconds())}
		err := r.commit(ctx, w, &s)
		if began.Before(start) {
			continue
		}
		if s.Wait = meter.WaitOf(time.Since(began)); err != nil {
			s.Wait = meter.Forever
			r.notes.fail(r.operators[w.Provider].ID, err)
		} else {
			r.answered.Add(1)
		}
		r.mu.Lock()
		r.samples = append(r.samples, s)
		r.mu.Unlock()
	}
}

func (r *hubRace) commit(ctx context.Context, w traffic.Write, s *sample) error {
	for ; s.Retries < raceTries; s.Retries++ {
		shown, err := r.look(ctx, w.Provider)
		if err != nil {
			return err
		}
		if again, err := r.try(ctx, w, shown, s); !again || err != nil {
			return err
		}
	}
	return errors.New("its key kept going stale")
}

func (r *hubRace) look(ctx context.Context, provider int) (shown []versionName, err error) {
	body, sent := append(appendStandardVolume([]byte(`{"area_of_interest":`), r.area), '}'), r.history.now()
	err = r.usses[provider].call(ctx, http.MethodPost, intentsPath+"query", body, func(status int, answer []byte) error {
		shown = skimReferences(answer)
		return expectOK(status, answer)
	})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.history.queries = append(r.history.queries, standardQuery{r.area, span{sent, r.history.now()}, shown})
	}
	return shown, err
}

// try writes with the OVNs of exactly those versions that a query has shown.
func (r *hubRace) try(ctx context.Context, w traffic.Write, shown []versionName, s *sample) (again bool, err error) {
	var commit raceCommit
	var key []string
	for _, name := range shown {
		ovn, err := r.ovnOf(ctx, name)
		if err != nil {
			return false, err
		}
		key, commit.key[name.flight] = append(key, `"`+ovn+`"`), name.version
	}
	f, u := &r.intents[w.Flight], r.usses[w.Provider]
	path := strings.TrimSuffix(intentsPath+r.standardID(w.Flight, 0)+"/"+f.ovn, "/")
	body := fmt.Appendf(appendExtents(nil, w.Plan), `,"key":[%s],"state":"Accepted","uss_base_url":%q}`, strings.Join(key, ","), u.baseURL)
	sent := r.history.now()
	err = u.call(ctx, http.MethodPut, path, body, func(status int, answer []byte) (err error) {
		again, err = r.settle(w, span{sent, r.history.now()}, status, answer, s)
		return err
	})
	switch {
	case err != nil:
		r.history.lose(w.Flight)
	case s.Refused:
		err = errors.New("it was refused for overlap: the pool needs plain_overlap")
	case !again:
		commit.versionName = f.versions[len(f.versions)-1].versionName
		r.mu.Lock()
		defer r.mu.Unlock()
		r.ovns[commit.versionName], r.commits = f.ovn, append(r.commits, commit)
	}
	return again, err
}

// ovnOf stands in for asking a version's manager, which may not yet have had its own answer.
func (r *hubRace) ovnOf(ctx context.Context, name versionName) (string, error) {
	for began := time.Now(); time.Since(began) < giveUpAfter && ctx.Err() == nil; pause(ctx, keyPause/10) {
		r.mu.RLock()
		ovn := r.ovns[name]
		r.mu.RUnlock()
		if ovn != "" {
			return ovn, nil
		}
	}
	return "", fmt.Errorf("no manager knows the OVN of %+v", name)
}

// checkKeys needs no order of commits. All overlap, so of any two the later must have known of the earlier.
func (r *hubRace) checkKeys() {
	for i, a := range r.commits {
		for _, b := range r.commits[:i] {
			if a.key[b.flight] < b.version && b.key[a.flight] < a.version {
				r.history.broke(check.Proved, "%+v and %+v overlap, and neither's key had the other's OVN", a.versionName, b.versionName)
			}
		}
	}
}
