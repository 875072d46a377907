package provider

// This file holds the latest news of each operator's flights, which the tracker works out, and hands it to event streams.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

// maxUnread is the most flights whose news one Watcher holds, beyond the most that have been notable at once.
const maxUnread = 10_000

// ErrNewsLost means that a Watcher fell so far behind that it dropped news. Its reader must start afresh.
var ErrNewsLost = errors.New("the reader is too far behind the news of its flights")

// News is where one of an operator's flights now stands. It is sent when the
// flight is flagged, undone, off nominal, in a rival's custody or overdue for a handoff,
// when any of that changes, and once more when none of it holds.
type News struct {
	// Flight is the operator's own id.
	Flight string
	Entry  *index.Entry
	// Flags, Undone and HandoffOverdue are as in Flight.
	Undone         bool
	Flags          []*index.Entry
	HandoffOverdue string
}

func (n News) notable() bool {
	e := n.Entry
	return n.Undone || !e.State.Closed() && (len(n.Flags) > 0 || n.HandoffOverdue != "" || e.State > index.Activated || e.Custodian != e.Owner)
}

func (n News) equal(m News) bool {
	return n.Entry.Token == m.Entry.Token && n.Entry.State == m.Entry.State && n.Entry.Custodian == m.Entry.Custodian &&
		n.HandoffOverdue == m.HandoffOverdue && n.Undone == m.Undone &&
		slices.EqualFunc(n.Flags, m.Flags, func(a, b *index.Entry) bool { return a.ID == b.ID })
}

// newsroom holds the latest news of each notable flight, and who wants it.
type newsroom struct {
	mu       sync.Mutex
	standing map[index.ID]operatorNews
	watchers map[string]map[*Watcher]struct{} // by operator
}

type operatorNews struct {
	News
	operator string
}

func (r *newsroom) latest(id index.ID) (operatorNews, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, ok := r.standing[id]
	return s, ok
}

func (r *newsroom) ids() []index.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.standing))
}

func (r *newsroom) overdue(e *index.Entry) string {
	if s, _ := r.latest(e.ID); s.HandoffOverdue != e.Custodian {
		return s.HandoffOverdue
	}
	return ""
}

func (r *newsroom) publish(s operatorNews) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.notable() {
		r.standing[s.Entry.ID] = s
	} else {
		delete(r.standing, s.Entry.ID)
	}
	for w := range r.watchers[s.operator] {
		w.add(s.News)
	}
}

// drop forgets a flight's news, and tells nobody.
func (r *newsroom) drop(id index.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.standing, id)
}

// Watcher receives news of one operator's flights. A reader that falls behind
// gets only the latest news of each flight, and delays nobody.
type Watcher struct {
	room     *newsroom
	operator string
	ready    chan struct{}

	// Guarded by room.mu.
	unread map[string]News // by flight
	// order lists the keys of unread, oldest first.
	order []string
	// mostStanding is the most flights that have been notable at once since it began.
	mostStanding int
	lost         bool
}

// NewsIsCurrent is false while a Watcher may begin without some notable flights: at a node
// that is not ready, or that has yet to look through its index.
func (p *Provider) NewsIsCurrent() bool {
	return p.Ready() == nil && p.tracker.current.Load() == p.tracker.inbox.resets.Load()+1
}

// AwaitNews returns once the news of the caller's flights shows all that was acknowledged
// before, or with the reason that it will not soon.
func (p *Provider) AwaitNews(ctx context.Context, c Caller) error {
	if err := p.Ready(); err != nil {
		return err
	}
	if err := p.FreshLogs(ctx); err != nil {
		return err
	}
	admission.Of(ctx).StepAside()
	select {
	case <-p.tracker.awaitNews(c.Operator, ctx.Done()):
		return nil
	case <-ctx.Done():
		return Explain(attempts.ErrTooLate)
	}
}

// Watch follows the caller's flights. It starts with all that are notable now,
// so an operator who reconnects, to any node, misses no flag. Close it after use.
func (p *Provider) Watch(c Caller) *Watcher {
	r := &p.news
	w := &Watcher{room: r, operator: c.Operator, ready: make(chan struct{}, 1), unread: map[string]News{}}
	w.ready <- struct{}{}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.watchers[c.Operator] == nil {
		r.watchers[c.Operator] = map[*Watcher]struct{}{}
	}
	r.watchers[c.Operator][w] = struct{}{}
	for _, s := range r.standing {
		if s.operator == w.operator {
			w.add(s.News)
		}
	}
	slices.Sort(w.order)
	return w
}

func (w *Watcher) add(n News) {
	defer signal(w.ready)
	w.mostStanding = max(w.mostStanding, len(w.room.standing))
	if _, held := w.unread[n.Flight]; !held {
		if w.lost || len(w.unread) >= maxUnread+w.mostStanding {
			w.lost, w.unread, w.order = true, nil, nil
			return
		}
		w.order = append(w.order, n.Flight)
	}
	w.unread[n.Flight] = n
}

// Ready receives a value when Read may have something.
func (w *Watcher) Ready() <-chan struct{} { return w.ready }

// Read yields the unread news, oldest first, until yield returns false. It leaves the Watcher ready if there is more.
func (w *Watcher) Read(yield func(News) bool) error {
	for {
		news, found, err := w.next()
		if !found {
			return err
		}
		if !yield(news) {
			signal(w.ready)
			return nil
		}
	}
}

// Take returns all the unread news, which may be none, in order of flight id. It is for a Watcher that cannot have fallen behind.
func (w *Watcher) Take() (all []News) {
	for news, found, _ := w.next(); found; news, found, _ = w.next() {
		all = append(all, news)
	}
	slices.SortFunc(all, func(a, b News) int { return strings.Compare(a.Flight, b.Flight) })
	return all
}

func (w *Watcher) next() (_ News, found bool, _ error) {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	if w.lost {
		return News{}, false, ErrNewsLost
	} else if len(w.order) == 0 {
		return News{}, false, nil
	}
	news := w.unread[w.order[0]]
	delete(w.unread, news.Flight)
	w.order = w.order[1:]
	return news, true, nil
}

// Close stops the news.
func (w *Watcher) Close() {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	delete(w.room.watchers[w.operator], w)
	if len(w.room.watchers[w.operator]) == 0 {
		delete(w.room.watchers, w.operator)
	}
}

// signal wakes the reader of a channel with room for one, and never blocks.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
