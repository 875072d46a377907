package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	intentsPath = "/dss/v1/operational_intent_references/"
	// nearM is further than any node looks for what a key must hold.
	nearM = 200
	// keyPause spaces the tries of a commit that lacks an OVN still on its way to its manager.
	keyPause = 2 * time.Millisecond
)

// standardLoad is the peak, sent through the ASTM F3548 API by one USS at each provider.
// They learn each other's OVNs from shared memory, in place of notifying each other.
type standardLoad struct {
	*Load
	usses   []*uss
	intents []intent
	history standardHistory

	mu    sync.RWMutex
	known []knownIntent // beside intents
}

// intent is what a USS knows of one of its flights. Its writes go one at a time.
type intent struct {
	mu sync.Mutex
	// life counts its deletions, and goes into its id.
	life     uint16
	ovn      string
	versions []intentVersion
}

// knownIntent is what every USS has been told of a flight.
type knownIntent struct {
	reach
	ovn string
}

// reach is a box and times that hold a plan.
type reach struct {
	box        geo.Box
	start, end int64
}

func reachOf(p *geo.Plan) reach {
	r := reach{box: p.Box(0)}
	r.start, r.end = p.Span()
	for i := range p.Len() {
		b := p.Box(i)
		west := min(0, int32(b.West-r.box.West))
		east := max(int32(r.box.Width), int32(b.West-r.box.West)+int32(b.Width))
		r.box = geo.Box{West: r.box.West + uint32(west), Width: uint32(east - west), South: min(r.box.South, b.South), North: max(r.box.North, b.North)}
	}
	return r
}

func (r *reach) meets(other *reach) bool {
	return r.start < other.end && other.start < r.end && r.box.Meets(other.box)
}

// benchStandard is Bench for the scenario f3548.
func benchStandard(ctx context.Context, config Config, target Target) (*Result, error) {
	if config.Parts > 1 {
		return nil, errors.New("f3548 runs from one load machine")
	}
	base, err := newLoad(ctx, config, newTerms(config), target.Providers, nil)
	if err != nil {
		return nil, err
	}
	defer base.close()
	l := &standardLoad{Load: base, history: standardHistory{began: time.Now()}}
	setUp := l.setUp
	if config.Scenario == StandardHub {
		setUp = l.setUpRace
	}
	if l.usses, err = base.newUSSes(); err != nil {
		return nil, err
	} else if err := setUp(ctx); err != nil {
		return nil, err
	}
	resume, err := l.clearTheWay(target.Cores)
	if err != nil {
		return nil, err
	}
	config.sayf("warming up for %v", config.WarmUp)
	m := l.run(ctx, time.Now())
	if resume(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	result := target.announce(config, m)
	result.Check = l.history.judge(ctx, l.intents)
	if target.Local == nil && !target.Keep {
		l.tidyOrSay(ctx, result)
	}
	return result, nil
}

// setUp draws the peak without its corridors' changes: a corridor's key holds
// thousands of OVNs, of which one changes about every millisecond.
func (l *standardLoad) setUp(ctx context.Context) error {
	due := l.config.arrivals("writes", 0, l.config.WritesPerS)
	schedule, err := l.metro.Schedule(ctx, traffic.Mix{Seed: l.config.Seed, LiveVolumes: int(l.config.volumes()), Due: due})
	if err != nil {
		return err
	}
	l.intents, l.known = make([]intent, schedule.Flights), make([]knownIntent, schedule.Flights)
	for _, w := range slices.Concat(schedule.Preload, schedule.Writes) {
		l.undo = append(l.undo, func(ctx context.Context) error {
			return l.write(ctx, traffic.Write{Flight: w.Flight, Provider: w.Provider}, new(sample))
		})
	}
	began := time.Now()
	if err := l.preload(ctx, schedule.Preload); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	l.config.sayf("preloaded %d volumes in %.1f s", l.liveVolumes.Load(), time.Since(began).Seconds())
	l.history.notices = make([]noticeSums, l.config.Subscriptions)
	err = l.subscribeAll(ctx, l.usses, l.config.Subscriptions, func(i int) (geo.Volume, string) {
		area, _ := l.metro.Query(traffic.Rand(l.config.Seed, "subscription", i))
		return area, l.usses[i%len(l.usses)].baseURL
	})
	l.addStream(due, func(ctx context.Context, i int, s *sample) error { return l.write(ctx, schedule.Writes[i], s) })
	queries := l.config.arrivals("queries", 0, l.config.QueriesPerS)
	l.history.queries = make([]standardQuery, len(queries))
	l.addStream(queries, l.query)
	return err
}

// preload files the corridors first and alone, while nothing else changes their keys.
func (l *standardLoad) preload(ctx context.Context, writes []traffic.Write) error {
	const atOnce = 32
	var rest []traffic.Write
	for _, w := range writes {
		if w.Class != traffic.Corridor {
			rest = append(rest, w)
		} else if err := l.write(ctx, w, new(sample)); err != nil {
			return err
		}
	}
	return inParallel(ctx, atOnce, func(ctx context.Context, first int) (err error) {
		for i := first; i < len(rest) && err == nil; i += atOnce {
			err = l.write(ctx, rest[i], new(sample))
		}
		return err
	})
}

func (l *standardLoad) query(ctx context.Context, i int, s *sample) error {
	rng := traffic.Rand(l.config.Seed, "queries", 1+i)
	area, atHub := l.metro.Query(rng)
	provider := rng.IntN(len(l.usses))
	if s.Class, s.Provider = query, uint8(provider); atHub {
		s.Class = hubQuery
	}
	body := append(appendStandardVolume([]byte(`{"area_of_interest":`), area), '}')
	sent := l.history.now()
	return l.usses[provider].call(ctx, http.MethodPost, intentsPath+"query", body, func(status int, answer []byte) error {
		if status != http.StatusOK {
			return unexpected(status, answer)
		}
		s.Size = uint16(min(len(answer)/answerUnitBytes, 1<<16-1))
		l.history.queries[i] = standardQuery{area, span{sent, l.history.now()}, skimReferences(answer)}
		return nil
	})
}

// write files, changes or deletes an intent. A refusal for overlap is an answer;
// one for its key is tried again.
func (l *standardLoad) write(ctx context.Context, w traffic.Write, s *sample) (err error) {
	f := &l.intents[w.Flight]
	f.mu.Lock()
	defer f.mu.Unlock()
	s.Class, s.Provider, s.Verb = flightClasses[w.Class], uint8(w.Provider), cancelled
	method, path, extents := http.MethodDelete, intentsPath+l.standardID(w.Flight, f.life), []byte(nil)
	if w.Plan != nil {
		method, extents, s.Verb, s.Size = http.MethodPut, appendExtents(nil, w.Plan), changed, uint16(w.Plan.Len())
	}
	switch {
	case f.ovn != "":
		path += "/" + f.ovn
	case w.Plan == nil: // its filing was refused
		s.Refused = true
		return nil
	default:
		s.Verb = filed
	}
	for began, again := time.Now(), true; again && err == nil; {
		if again = false; time.Since(began) > giveUpAfter {
			return errors.New("its key kept going stale")
		}
		var body []byte
		if w.Plan != nil {
			body = fmt.Appendf(l.appendKey(slices.Clip(extents), w.Plan), `,"state":"Accepted","uss_base_url":%q}`, l.usses[w.Provider].baseURL)
		}
		sent := l.history.now()
		err = l.usses[w.Provider].call(ctx, method, path, body, func(status int, answer []byte) (err error) {
			again, err = l.settle(w, span{sent, l.history.now()}, status, answer, s)
			return err
		})
		if again {
			s.Retries = min(s.Retries, 254) + 1
			pause(ctx, keyPause)
		}
	}
	if err != nil {
		l.history.lose(w.Flight)
	}
	return err
}

// settle takes in the answer to a write. It needs the intent's lock.
func (l *standardLoad) settle(w traffic.Write, during span, status int, answer []byte, s *sample) (again bool, err error) {
	f := &l.intents[w.Flight]
	switch {
	case status == http.StatusConflict && textAfter(answer, `"missing_operational_intents"`) != nil:
		return true, nil
	case status == http.StatusConflict && textAfter(answer, `"conflicting_operational_intents"`) != nil:
		s.Refused = true
		l.history.refuse(standardRefusal{w.Plan, during, skimReferences(answer)})
		return false, nil
	case status != http.StatusOK && status != http.StatusCreated:
		return false, unexpected(status, answer)
	}
	shown := skimReferences(answer)
	if len(shown) != 1 {
		return false, unexpected(status, answer)
	}
	if f.ovn != "" {
		l.liveVolumes.Add(-int64(f.versions[len(f.versions)-1].plan.Len()))
	}
	var known knownIntent
	if w.Plan == nil {
		f.life++
	} else {
		known = knownIntent{reachOf(w.Plan), string(quotedAfter(answer, `"ovn":"`))}
		l.liveVolumes.Add(int64(w.Plan.Len()))
	}
	l.mu.Lock()
	l.known[w.Flight], f.ovn = known, known.ovn
	l.mu.Unlock()
	f.versions = append(f.versions, intentVersion{shown[0], w.Plan, known.reach, during})
	l.history.noteNotices(answer)
	return false, nil
}

// appendKey appends the OVN of every intent that may be near the plan.
func (l *standardLoad) appendKey(dst []byte, plan *geo.Plan) []byte {
	near := reachOf(plan)
	near.box = near.box.Grown(nearM)
	dst = append(dst, `,"key":[`...)
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i := range l.known {
		if k := &l.known[i]; k.meets(&near) {
			dst = append(append(append(dst, '"'), k.ovn...), `",`...)
		}
	}
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, ']')
}
