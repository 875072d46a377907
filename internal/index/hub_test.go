package index

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/airpact/airpact/internal/geo"
)

// The hub experiment runs five rivals against the real index in simulated time.
// "a" leads. A command reaches the log at once from there, and half a round trip
// later from the others. Every provider applies it one round trip after that.
const (
	roundTrip = 30 * time.Millisecond
	patience  = time.Minute
	hubWindow = 4 * hour
)

// wish is one operator's request, and what came of it.
type wish struct {
	party  string
	commit *Commit
	sent   time.Duration
	wait   time.Duration // zero until it is cleared
	tries  int
	delay  int64
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type hub struct {
	pool
	rng    *rand.Rand
	now    time.Duration
	events *btree.BTreeG[event]
	made   int
	// ordered is when the last command from each provider reaches the log.
	ordered  map[string]time.Duration
	commands int
	queue    []*wish
}

func (h *hub) after(d time.Duration, run func()) {
	h.made++
	h.events.Set(event{h.now + d, h.made, run})
}

// round calls applied when a command sent now by party is applied.
func (h *hub) round(party string, applied func()) {
	travel := time.Duration(h.rng.Int64N(int64(time.Millisecond)))
	if party != "a" {
		travel += roundTrip / 2
	}
	h.ordered[party] = max(h.ordered[party], h.now+travel)
	h.commands++
	h.after(h.ordered[party]-h.now+roundTrip, applied)
}

// propose prepares c now and applies it a round later, if admit then agrees.
func (h *hub) propose(w *wish, c *Commit, admit func() bool, then func(cleared bool)) {
	w.tries++
	prepared := h.Prepare(w.party, Encode(h.fresh(c)))
	h.round(w.party, func() {
		if admit() {
			if v := h.Apply(w.party, prepared).(*Verdict); v.Outcome == Created {
				granted, _ := v.Entry.Plan.Span()
				asked, _ := w.commit.Plan.Span()
				w.wait, w.delay = h.now-w.sent, granted-asked
			}
		}
		then(w.wait > 0)
	})
}

func always() bool { return true }

// planned is the wish at its earliest clear departure, by the provider's own copy.
func (h *hub) planned(w *wish) *Commit {
	delay, ok := h.EarliestDelay(w.commit)
	require.True(h.t, ok && delay <= hubWindow)
	return &Commit{ID: w.commit.ID, Plan: w.commit.Plan.Shift(delay)}
}

func (h *hub) windows(w *wish) { h.propose(w, w.commit.window(hubWindow), always, func(bool) {}) }

func (h *hub) exactKeys(w *wish) {
	h.propose(w, h.planned(w), always, func(cleared bool) {
		if !cleared && h.now-w.sent < patience {
			h.exactKeys(w)
		}
	})
}

// cellKeys needs the token of everything in the cell during the flight. Unlike
// under the standard, the tokens cost no calls to their owners.
func (h *hub) cellKeys(w *wish) {
	c := h.planned(w)
	start, end := c.Plan.Span()
	cell := plan(rectangle(500, 500, 1000, 1000, start-t0, end-t0))
	known := len(h.Query(cell, ID{}, MaxKey).Matches) // Nothing leaves, so the count stands for the key.
	h.propose(w, c, func() bool { return len(h.Query(cell, ID{}, MaxKey).Matches) == known }, func(cleared bool) {
		if !cleared && h.now-w.sent < patience {
			backoff := min(roundTrip<<min(w.tries, 10), 5*time.Second)
			h.after(time.Duration(h.rng.Int64N(int64(backoff))), func() { h.cellKeys(w) })
		}
	})
}

// cellQueue takes a place in the cell's queue through the log, and plans when its turn comes.
func (h *hub) cellQueue(w *wish) {
	h.round(w.party, func() {
		if h.queue = append(h.queue, w); len(h.queue) == 1 {
			h.serve()
		}
	})
}

func (h *hub) serve() {
	h.propose(h.queue[0], h.planned(h.queue[0]), always, func(bool) {
		if h.queue = h.queue[1:]; len(h.queue) > 0 {
			h.serve()
		}
	})
}

// wishes are for a hub of four pads, each taken for 20 s and with its own layer.
// They arrive at perSecond, and fall within spread of each other.
func wishes(seed uint64, n, pads int, perSecond float64, spread int64) []*wish {
	r, all, sent := rand.New(rand.NewPCG(seed, 0)), make([]*wish, n), 0.0
	for i := range all {
		which, start := float64(r.IntN(pads)), minute+r.Int64N(spread)
		x, heading := 800+100*which, r.Float64()*6.28
		onPad := disc(x, 1000, 15, start, start+20*second)
		onPad.CeilingM = 40
		volumes := append([]geo.Volume{onPad}, route(x, 1000, heading, 300, 40+15*which, onPad.End, 9)...)
		sent += r.ExpFloat64() / perSecond
		all[i] = &wish{party: pick(r, parties...), commit: flight(i, volumes...), sent: time.Duration(sent * 1e9)}
	}
	return all
}

func runHub(t *testing.T, seed uint64, all []*wish, strategy func(*hub, *wish)) (commands int) {
	h := &hub{pool: newPool(t), rng: rand.New(rand.NewPCG(seed, 1)), ordered: map[string]time.Duration{}}
	h.events = btree.NewBTreeG(func(a, b event) bool { return a.at < b.at || a.at == b.at && a.order < b.order })
	for _, w := range all {
		h.after(w.sent, func() { strategy(h, w) })
	}
	for e, ok := h.events.PopMin(); ok; e, ok = h.events.PopMin() {
		h.now = e.at
		e.run()
	}
	require.NoError(t, h.Verify())
	return h.commands
}

func summary(all []*wish, party string) string {
	var waits []time.Duration
	var retries, delay, n, late int64
	for _, w := range all {
		if party != "all" && w.party != party {
			continue
		}
		n, retries, delay = n+1, retries+int64(w.tries-1), delay+w.delay
		if w.wait == 0 || w.wait > patience {
			late++
		}
		waits = append(waits, cmp.Or(w.wait, patience))
	}
	slices.Sort(waits)
	ms := func(share float64) int64 { return waits[int(share*float64(n-1))].Milliseconds() }
	return fmt.Sprintf("%-3s retries %6.2f  wait p50 %6d p99 %6d max %6d ms  over a minute %4d  mean delay %5d s",
		party, float64(retries)/float64(n), ms(0.5), ms(0.99), ms(1), late, delay/n/second)
}

func TestHubExperiment(t *testing.T) {
	if os.Getenv("AIRPACT_LONG") == "" {
		t.Skip("set AIRPACT_LONG=1")
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	const spread = 2000 * hour / 600
	for _, load := range []struct {
		name      string
		n, pads   int
		perSecond float64
		spread    int64
	}{{"10/s", 2000, 4, 10, spread}, {"500/s", 2000, 4, 500, spread}, {"5000/s", 2000, 4, 5000, spread}, {"burst", 600, 1, 20_000, 1}} {
		for _, strategy := range []struct {
			name string
			run  func(*hub, *wish)
		}{{"cell keys", (*hub).cellKeys}, {"exact keys", (*hub).exactKeys}, {"cell queue", (*hub).cellQueue}, {"windows", (*hub).windows}} {
			all := wishes(seed, load.n, load.pads, load.perSecond, load.spread)
			t.Logf("%s, %s: %d commands", load.name, strategy.name, runHub(t, seed, all, strategy.run))
			for _, party := range append([]string{"all"}, parties...) {
				t.Log("   ", summary(all, party))
			}
		}
	}
}
