package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serial is a pool that is right by construction: it decides one request at a
// time. Its clients' calls overlap in time, and some get no answer.
type serial struct {
	*script
	random *rand.Rand
	now    time.Time
	live   []trip
	known  map[string]time.Time // when a client first had each token
	count  int
}

func (p *serial) blockers(t trip) (found []trip) {
	for _, other := range p.live {
		if other.id != t.id && slices.ContainsFunc(t.cells, func(a cell) bool {
			return slices.ContainsFunc(other.cells, func(b cell) bool {
				return math.Abs(a.x-b.x) < 0.9 && a.minute+t.delayMin == b.minute+other.delayMin
			})
		}) {
			found = append(found, other)
		}
	}
	return found
}

func (p *serial) step() {
	p.count++
	p.now = p.now.Add(time.Millisecond)
	jitter := func() time.Duration { return time.Duration(p.random.Int64N(int64(8 * time.Millisecond))) }
	x := Exchange{Caller: caller("a"), Sent: p.now.Add(-jitter()), Done: p.now.Add(jitter()), Status: ok}
	lost := p.random.IntN(10) == 0
	at := p.random.IntN(len(p.live) + 1)
	known := at < len(p.live) && !p.known[p.live[at].token].IsZero() && p.known[p.live[at].token].Before(x.Sent)
	var shown []trip
	switch roll := p.random.IntN(6); {
	case roll < 2:
		shown = p.live
		x.Method, x.Path, x.Request, x.Answer = "POST", "/v1/query", encode(street), encode(object{"reservations": p.entries(p.live...)})
	case roll == 2 && at < len(p.live):
		x.Method, x.Path = "DELETE", "/v1/flights/"+p.live[at].id
		p.live = slices.Delete(p.live, at, at+1)
	case roll == 3 && known:
		shown = p.decide(&x, at, lost)
	default:
		shown = p.decide(&x, len(p.live), lost)
	}
	if lost {
		x.Status, x.Answer, shown = timedOut, nil, nil
	}
	for _, t := range shown {
		if first := p.known[t.token]; first.IsZero() || x.Done.Before(first) {
			p.known[t.token] = x.Done
		}
	}
	p.Record(x)
}

// decide changes the flight at a position in live, or files a new one.
func (p *serial) decide(x *Exchange, at int, lost bool) []trip {
	minute := p.random.IntN(6)
	t := newTrip("a", fmt.Sprint("f", p.count), cell{float64(p.random.IntN(9)) / 2, minute}, cell{float64(p.random.IntN(9)) / 2, minute + 1})
	t.windowMin, x.Status = 2*p.random.IntN(2), created
	if at < len(p.live) {
		t.id, x.IfMatch, x.Status = p.live[at].id, p.live[at].token, ok
	}
	x.Method, x.Path, x.Request = http.MethodPut, "/v1/flights/"+t.id, encode(p.request(t))
	conflicts := p.blockers(t)
	for t.delayMin <= t.windowMin && len(p.blockers(t)) > 0 {
		t.delayMin++
	}
	if t.delayMin > t.windowMin || lost && p.random.IntN(2) == 0 {
		x.Status, x.Answer = conflict, encode(p.refusal(conflicts, nil))
		return conflicts
	}
	p.live = append(slices.DeleteFunc(p.live, func(old trip) bool { return old.id == t.id }), t)
	x.Answer = encode(p.flight(t))
	return []trip{t}
}

func TestARightPoolIsNeverBlamed(t *testing.T) {
	for seed := range uint64(20) {
		p := &serial{script: newScript(false), random: rand.New(rand.NewPCG(seed, 0)), now: time.Now(), known: map[string]time.Time{}}
		for range 600 {
			p.step()
		}
		report := Judge(p.History(), Options{})
		require.True(t, report.OK(), "seed %d: %v", seed, report)
		require.Positive(t, min(report.Refusals, report.Unknown, report.Queries))
	}
}
