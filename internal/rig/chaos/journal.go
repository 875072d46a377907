package chaos

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	// answerLimit is the time within which a running node answers every request.
	answerLimit = 5 * time.Second
	// A node refuses at once after 2 s without a majority. These leave it a second more, and a second to say so.
	refusalDue   = 3 * time.Second
	refusalLimit = time.Second

	failuresPerKind = 3
	timeLayout      = "15:04:05.000"
)

// journal notes what was done to the pool and when, and what went wrong beside wrong answers.
type journal struct {
	progress io.Writer
	hiccup   Stall // watchMachine's alone

	mu         sync.Mutex
	lines      []string
	failures   []string
	counts     map[string]int // failures, by kind
	from, to   time.Time      // of the load
	faults     []check.Outage
	noMajority []check.Outage
	isolated   []check.Outage // by node
	paused     []check.Outage // by node
	kills      []check.Outage // by node, at the instant when it stopped
	down       []check.Outage // by provider
	lying      []check.Outage // by provider
	certifying []check.Outage
	// fastClocks lists when a provider's clock was set ahead, until the pool was healed.
	fastClocks []check.FastClock
	bare       []check.Outage // when too few providers could hold an entry to certify it
	misdated   []check.Outage // from when a clock was moved until the pool was whole again
	cleared    []time.Time
	clearedAt  map[string]time.Time   // the latest, by node
	prompt     map[string][]time.Time // those within promptAnswer, by node
	calmStall  time.Duration
	assured    []assured
	slow       []client.Attempt // longer than refusalLimit; Node is a name

	bridgedAnswers int

	obstacleAnswers, revokedUses, revokedPasses, lateWrites, sharedQueries int
	detours, missions, exits, tracks, shiftedQueues, shutOuts, races       int
	zoneAnswers, reversals, timelines, recalled, noRecords, progressShown  int
}

// Stall is a time in which no flight was cleared anywhere.
type Stall struct {
	Length time.Duration
	From   time.Time
	After  string // the latest fault before it
}

func (s Stall) String() string {
	text := fmt.Sprintf("%v from %s", s.Length.Round(time.Millisecond), s.From.UTC().Format(timeLayout))
	if s.After != "" {
		text += ", after: " + s.After
	}
	return text
}

func newJournal(progress io.Writer) *journal {
	if progress == nil {
		progress = io.Discard
	}
	return &journal{progress: progress, counts: map[string]int{}, clearedAt: map[string]time.Time{}, prompt: map[string][]time.Time{}}
}

func (j *journal) locked(do func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	do()
}

func (j *journal) begin() { j.locked(func() { j.from = time.Now() }) }
func (j *journal) end()   { j.locked(func() { j.to = time.Now() }) }

func (j *journal) say(format string, args ...any) {
	j.locked(func() {
		line := time.Now().UTC().Format(timeLayout) + " " + fmt.Sprintf(format, args...)
		j.lines = append(j.lines, line)
		fmt.Fprintln(j.progress, line)
	})
}

func (j *journal) fault(format string, args ...any) {
	j.say(format, args...)
	j.locked(func() {
		j.faults = append(j.faults, check.Outage{Name: fmt.Sprintf(format, args...), From: time.Now()})
	})
}

func (j *journal) fail(kind, format string, args ...any) {
	j.locked(func() {
		if j.counts[kind]++; j.counts[kind] <= failuresPerKind {
			j.failures = append(j.failures, kind+": "+fmt.Sprintf(format, args...))
		}
	})
}

// open starts an outage for each name, and returns what ends them.
func (j *journal) open(list *[]check.Outage, names ...string) (end func()) {
	from := time.Now()
	return func() {
		j.locked(func() {
			for _, name := range names {
				*list = append(*list, check.Outage{Name: name, From: from, To: time.Now()})
			}
		})
	}
}

// planEnd finds, in a request's context, when its plan ends.
type planEnd struct{}

// underStop marks the context of an activation that a ground stop is to refuse.
type underStop struct{}

// attempt sees each attempt of the run's own clients, whose requests are all
// valid unless they come after their plan's end.
func (j *journal) attempt(ctx context.Context, a client.Attempt) {
	end, ends := ctx.Value(planEnd{}).(time.Time)
	past := ends && a.Done.After(end)
	stopped := ctx.Value(underStop{}) != nil
	if a.Status == http.StatusBadRequest && !past || a.Status == http.StatusUnauthorized || a.Status == http.StatusForbidden && !stopped {
		j.fail("valid request rejected", "%s %s at %s, %s: %v", a.Method, a.Path, a.Node, a.Sent.UTC().Format(timeLayout), a.Err)
	}
}

// took sees each request that those attempts make.
func (j *journal) took(a client.Attempt) {
	if a.Done.Sub(a.Sent) > refusalLimit {
		j.locked(func() { j.slow = append(j.slow, a) })
	}
}

// watchMachine notes the longest time for which this process could not run,
// until stop is closed. It excuses nothing, but tells a busy machine from a slow pool.
func (j *journal) watchMachine(stop <-chan struct{}) {
	const every = 10 * time.Millisecond
	for {
		from := time.Now()
		select {
		case <-stop:
			return
		case <-time.After(every):
		}
		if late := time.Since(from) - every; late > j.hiccup.Length {
			j.hiccup = Stall{Length: late, From: from}
		}
	}
}

// judgeWaits holds every node that was not paused to the limits on its answers.
func (j *journal) judgeWaits() {
	for _, a := range j.slow {
		took := a.Done.Sub(a.Sent)
		for _, kill := range j.kills { // A killed node's connections may take seconds to close.
			if kill.Name == a.Node && a.Status == 0 && kill.From.After(a.Sent) {
				took = min(took, kill.From.Sub(a.Sent))
			}
		}
		what := fmt.Sprintf("%s %s at %s, sent at %s, got %d after %v", a.Method, a.Path, a.Node, a.Sent.UTC().Format(timeLayout), a.Status, took)
		switch {
		case took <= refusalLimit, slices.ContainsFunc(j.paused, func(o check.Outage) bool {
			return o.Name == a.Node && o.From.Before(a.Done) && o.To.Add(refusalDue).After(a.Sent)
		}):
		case strings.HasPrefix(a.Path, "/v1/geozones/") && a.Status == http.StatusOK: // An import may take longer.
		case took > answerLimit && (a.Status != 0 || len(j.faults) > 0): // An outside pool's node may be unreachable.
			j.fail("slow answer", "%s", what)
		case a.Path == "/v1/history": // It needs only the book, which may have lost its majority just now.
		case slices.ContainsFunc(j.isolated, func(o check.Outage) bool {
			return o.Name == a.Node && a.Sent.After(o.From.Add(refusalDue)) && a.Sent.Add(refusalLimit).Before(o.To)
		}):
			j.fail("slow refusal with no majority", "%s", what)
		}
	}
}

// result may be called once the load has ended.
func (j *journal) result(seed uint64) *Result {
	j.judgeWaits()
	tiers := j.judgeTiers()
	r := &Result{
		Tiers: tiers, ProgressShown: j.progressShown, CalmStall: j.calmStall,
		Seed: seed, Faults: len(j.faults), Failures: j.failures, Hiccup: j.hiccup,
		BridgedAnswers:  j.bridgedAnswers,
		ObstacleAnswers: j.obstacleAnswers, RevokedUses: j.revokedUses, RevokedPasses: j.revokedPasses, LateWrites: j.lateWrites, SharedQueries: j.sharedQueries,
		Detours: j.detours, Missions: j.missions, Exits: j.exits, Tracks: j.tracks, ShiftedQueues: j.shiftedQueues, Races: j.races,
		ShutOuts:    j.shutOuts,
		ZoneAnswers: j.zoneAnswers, Reversals: j.reversals, Timelines: j.timelines, Recalled: j.recalled, NoRecords: j.noRecords,
	}
	for kind, count := range j.counts {
		if count > failuresPerKind {
			r.Failures = append(r.Failures, fmt.Sprintf("%s: %d times in all", kind, count))
		}
	}
	slices.Sort(r.Failures)
	last := j.from
	for _, at := range append(j.cleared, j.to) {
		longest := &r.Stall
		for _, o := range j.noMajority {
			if o.From.Before(at) && o.To.After(last) {
				longest, last = &r.Recovery, o.To
			}
		}
		if length := at.Sub(last); length > longest.Length {
			*longest = Stall{length, last, j.faultBefore(last.Add(min(length, 100*time.Millisecond)))}
		}
		last = at
	}
	return r
}

func (j *journal) faultBefore(t time.Time) (name string) {
	for _, f := range j.faults {
		if f.From.Before(t) {
			name = f.Name
		}
	}
	return name
}
