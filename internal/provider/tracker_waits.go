package provider

// A new stream calls clear every flight that it does not begin with, so it waits until the tracker has looked
// at each of its operator's flights that an earlier change may have flagged. It waits for no other operator's
// searches, and for no later changes, since either may never run out.

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// newsWait is one stream's wait.
type newsWait struct {
	operator string
	done     chan struct{}
	gaveUp   <-chan struct{}
	// flights are those yet to be looked at, each with any search for its flags that began too early to count.
	flights map[index.ID]*slowFlags
}

type newsWaits struct {
	mu    sync.Mutex
	asked []*newsWait
	// begun is used only by the tracker's goroutine.
	begun []*newsWait
}

// awaitNews returns a channel that is closed once an operator's news shows every change so far.
func (t *tracker) awaitNews(operator string, gaveUp <-chan struct{}) <-chan struct{} {
	w := &newsWait{operator, make(chan struct{}), gaveUp, map[index.ID]*slowFlags{}}
	t.waits.mu.Lock()
	defer t.waits.mu.Unlock()
	t.waits.asked = append(t.waits.asked, w)
	signal(t.inbox.wake)
	return w.done
}

func (ws *newsWaits) take() (asked []*newsWait) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	asked, ws.asked = ws.asked, nil
	return asked
}

// beginWaits finds the flights that some waits are for. Unless every flight that may have been
// flagged is known to be stale, those are all of their operators' flights.
func (t *tracker) beginWaits(waits []*newsWait, staleIsWhole bool) {
	if len(waits) == 0 {
		return
	}
	byOperator := map[string][]*newsWait{"": waits} // A flight that has yet to be counted may be anyone's.
	for _, w := range waits {
		if w.operator != "" {
			byOperator[w.operator] = append(byOperator[w.operator], w)
		}
	}
	if !staleIsWhole {
		for _, own := range t.p.live(t.p.owns) {
			if byOperator[t.p.Usage.OperatorOf(own.ID)] != nil {
				t.stale[own.ID] = struct{}{}
			}
		}
	}
	expect := func(id index.ID, tooEarly *slowFlags) {
		for _, w := range byOperator[t.p.Usage.OperatorOf(id)] {
			w.flights[id] = tooEarly
		}
	}
	for id := range t.slow.flags {
		expect(id, nil)
	}
	for id := range t.stale {
		expect(id, t.slow.flags[id])
	}
	t.waits.begun = append(t.waits.begun, waits...)
}

// lookedAt notes that a flight's news is out, by a slow search for its flags or, if that is nil, as they are now.
func (ws *newsWaits) lookedAt(id index.ID, by *slowFlags) {
	for _, w := range ws.begun {
		if by == nil || by != w.flights[id] {
			delete(w.flights, id)
		}
	}
}

// release ends the waits that are over, and forgets those that were given up.
func (ws *newsWaits) release() {
	ws.begun = slices.DeleteFunc(ws.begun, func(w *newsWait) bool {
		select {
		case <-w.gaveUp:
			return true
		default:
		}
		if len(w.flights) == 0 {
			close(w.done)
		}
		return len(w.flights) == 0
	})
}

// newsSource implements news.Source.
type newsSource struct{ *Provider }

func (s newsSource) HasLooked() bool {
	return s.tracker.current.Load() == s.tracker.inbox.resets.Load()+1
}

func (s newsSource) CatchUp(operator string, gaveUp <-chan struct{}) <-chan struct{} {
	return s.tracker.awaitNews(operator, gaveUp)
}
