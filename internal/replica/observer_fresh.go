package replica

// This file proves that an observer's copy is not stale.
//
// Signatures show that a copy was once true, but a source could hold back what came later. So the
// observer keeps asking each party to pass a barrier and say where its log then ends. Once the copy has
// reached the ends that two parties gave, one of them honest, it has all that was acknowledged before
// it asked. It asks at a steady pace, so the pool neither learns of its queries nor pays for them.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	askEndEvery = 250 * time.Millisecond
	// An observer is not ready once it is staleAfter behind.
	staleAfter = 5 * time.Second
	// keptEnds is how many of a party's answers may wait to be reached.
	keptEnds = 64
	// keptPoints is how far the copy may have gone past an end by the time that it hears of it.
	keptPoints = 1 << 15
)

// end is one party's word on where the log ended, at some time after askedAt.
type end struct {
	askedAt time.Duration
	at      ledger.Point
}

// word is what one party has said.
type word struct {
	ahead []end // not yet reached, oldest first
	// askedAt is the time of the last question that it answered, and reachedAt that of the last whose end has been reached.
	askedAt, reachedAt time.Duration
}

type freshness struct {
	roster func() *Roster

	mu sync.Mutex
	// applied has the last entries that were applied, with no gap.
	applied []ledger.Point
	words   map[string]word
	changed chan struct{} // closed at the next change; nil while nobody waits
}

func (f *freshness) edit(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.words == nil {
		f.words = map[string]word{}
	}
	change()
	for party, w := range f.words {
		for i, e := range slices.Backward(w.ahead) {
			if f.has(e.at) {
				w.reachedAt, w.ahead = e.askedAt, w.ahead[i+1:]
				break
			}
		}
		f.words[party] = w
	}
	f.applied = f.applied[max(0, len(f.applied)-keptPoints):]
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

// has goes by the chain of hashes. A copy of a branch that the pool has left may be longer than the pool's log, and yet lack its end.
func (f *freshness) has(p ledger.Point) bool {
	if len(f.applied) == 0 {
		return false
	}
	i := p.Index - f.applied[0].Index // An earlier index wraps round.
	return i < uint64(len(f.applied)) && f.applied[i] == p
}

// reach notes that the copy has come to a point: by some entries, or with none from a snapshot or the disk.
func (f *freshness) reach(at ledger.Point, by []*ledger.Entry) {
	f.edit(func() {
		if len(by) == 0 {
			f.applied = []ledger.Point{at}
		}
		for _, e := range by {
			f.applied = append(f.applied, e.Point)
		}
	})
}

func (f *freshness) forget() {
	f.edit(func() {
		f.applied = nil
		clear(f.words)
	})
}

func (f *freshness) hear(party string, e end) {
	f.edit(func() {
		w := f.words[party]
		w.askedAt, w.ahead = e.askedAt, append(w.ahead[max(0, len(w.ahead)+1-keptEnds):], e)
		f.words[party] = w
	})
}

// honestly returns the latest time that enough of the present parties bear out.
func (f *freshness) honestly(timeOf func(word) time.Duration) time.Duration {
	roster := f.roster()
	f.mu.Lock()
	defer f.mu.Unlock()
	times := make([]time.Duration, len(roster.Parties))
	for i, party := range roster.Parties {
		times[i] = timeOf(f.words[party.ID])
	}
	slices.Sort(times)
	return times[len(times)-oneHonest(roster)]
}

// asOf returns a time before which nothing was acknowledged that the copy lacks.
func (f *freshness) asOf() time.Duration {
	return f.honestly(func(w word) time.Duration { return w.reachedAt })
}

func (f *freshness) hearsEnough() bool {
	return now()-f.honestly(func(w word) time.Duration { return w.askedAt }) < staleAfter
}

func (f *freshness) watch() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	return f.changed
}

// Available returns ErrNoMajority if a barrier would be refused at once.
func (o *Observer) Available() error {
	if now()-o.fresh.asOf() >= staleAfter {
		return ErrNoMajority
	}
	return nil
}

// Barrier is as for a Replica, but waits for the pool's next checkpoint.
func (o *Observer) Barrier(ctx context.Context) error {
	for began := now(); o.Available() == nil; {
		changed := o.fresh.watch()
		if o.fresh.asOf() > began {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ErrNoMajority
		}
	}
	return ErrNoMajority
}

// keepAskingEnds keeps one connection to each party, and moves to its next node when that fails.
func (o *Observer) keepAskingEnds(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	var busy sync.Map
	for tries := map[string]int{}; ctx.Err() == nil; rest(ctx, askEndEvery) {
		for _, party := range o.sources().Parties {
			if _, taken := busy.LoadOrStore(party.ID, true); taken {
				continue
			}
			node := spareNode(party, tries[party.ID])
			tries[party.ID]++
			asking.Go(func() {
				defer busy.Delete(party.ID)
				o.askEnds(ctx, party.ID, node)
			})
		}
	}
}

func (o *Observer) askEnds(ctx context.Context, party, node string) {
	s, err := o.dial(ctx, node)
	if err != nil {
		return
	}
	defer s.Close()
	for ; ctx.Err() == nil; rest(ctx, askEndEvery) {
		askedAt := now()
		answer, err := s.ask(observerQuestion{Wants: wantsEnd})
		if err != nil {
			return
		}
		o.fresh.hear(party, end{askedAt, answer.End})
	}
}
