package f3548

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/serve/api"
)

const (
	// maxNews changes wait to be sorted, and maxQueued notifications wait for each URL.
	maxNews, maxQueued = 4096, 1024
	// maxQueuedNotices and maxOutboxes bound all the queues of one manager. A letter
	// takes as much memory as letterNotices, beside its own.
	maxQueuedNotices, maxOutboxes, letterNotices = 1 << 21, 1024, 16
	// A post keeps its turn until it is answered, or for postTurn if its host is slower.
	// That covers the transport's work, which other goroutines do.
	postTurn = time.Millisecond
	// staleAfter is the age at which a notification is dropped.
	staleAfter = 30 * time.Second
	// A notification is tried maxPosts times, postPause apart.
	maxPosts, postPause = 3, 500 * time.Millisecond
	// newsPause lets changes share a wake-up, since most concern nobody.
	newsPause = 5 * time.Millisecond
	// dutyInterval is how often a node looks whether it is the one to notify.
	dutyInterval = 50 * time.Millisecond
)

// notifier tells this provider's standard subscribers of native changes, as their
// USS would. A subscriber learns of a dropped notification from the gap in its index.
type notifier struct {
	*Server
	news chan registry.News
	outcomes
	sending sync.WaitGroup

	mu       sync.Mutex
	managers map[string]*mailroom // those that have an outbox
}

// mailroom is what waits to be sent to one manager, so that no other's is held up or dropped for it.
type mailroom struct {
	manager       string
	outboxes      map[string]chan *letter // by base URL; each has a goroutine until it is empty
	queuedNotices atomic.Int64
}

// letter is one change, for the subscriptions at one URL.
type letter struct {
	news    registry.News
	notices []tally.Notice
	written time.Time
}

func newNotifier(s *Server) *notifier {
	counts := s.newOutcomes("airpact_f3548_notifications_total", "Notifications of native changes to standard subscribers, by outcome.",
		"delivered", "refused", "failed", "stale", "overflowed")
	return &notifier{Server: s, news: make(chan registry.News, maxNews), managers: map[string]*mailroom{}, outcomes: counts}
}

func (n *notifier) run(ctx context.Context) {
	defer n.sending.Wait()
	defer n.Registry.Listen(nil)
	for tick := time.Tick(dutyInterval); ; {
		select {
		case <-ctx.Done():
			return
		case news := <-n.news:
			n.sort(ctx, news)
			for range len(n.news) {
				n.sort(ctx, <-n.news)
			}
			time.Sleep(newsPause)
		case <-tick:
			if n.Notifies() && n.Log.Status().Ready { // What a starting node replays is no news.
				n.Registry.Listen(n.hear)
			} else {
				n.Registry.Listen(nil)
			}
		}
	}
}

// hear runs while the log is being applied, so it never waits.
func (n *notifier) hear(news registry.News) {
	select {
	case n.news <- news:
	default:
		n.count("overflowed")
	}
}

func (n *notifier) sort(ctx context.Context, news registry.News) {
	for _, notices := range byURL(news.Audience.Notices()) {
		if !n.usses.listed(notices[0].URL) {
			n.count("host_not_listed")
		} else if !n.enqueue(ctx, &letter{news, notices, time.Now()}) {
			n.count("overflowed")
		}
	}
}

func (n *notifier) enqueue(ctx context.Context, l *letter) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	manager, to := l.notices[0].Manager, l.notices[0].URL
	room := n.managers[manager]
	if room == nil {
		room = &mailroom{manager: manager, outboxes: map[string]chan *letter{}}
		n.managers[manager] = room
	}
	outbox := room.outboxes[to]
	if len(outbox) == maxQueued || outbox == nil && len(room.outboxes) == maxOutboxes ||
		len(outbox) > 0 && room.queuedNotices.Load() > maxQueuedNotices { // Slow URLs must not shut out one that keeps up.
		return false
	}
	if outbox == nil {
		outbox = make(chan *letter, maxQueued)
		room.outboxes[to] = outbox
		n.sending.Go(func() { n.drain(ctx, room, to, outbox) })
	}
	room.queuedNotices.Add(int64(letterNotices + len(l.notices)))
	outbox <- l
	return true
}

// drain sends one URL's letters in order, until it has had none for a while.
func (n *notifier) drain(ctx context.Context, room *mailroom, to string, outbox chan *letter) {
	for known := new(noticeCache); ; {
		select {
		case <-ctx.Done():
			return
		case l := <-outbox:
			n.count(n.deliver(ctx, to, l, known))
			room.queuedNotices.Add(-int64(letterNotices + len(l.notices)))
		case <-time.After(time.Second):
			if n.retire(room, to) {
				return
			}
		}
	}
}

func (n *notifier) retire(room *mailroom, to string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(room.outboxes[to]) > 0 {
		return false
	}
	delete(room.outboxes, to)
	if len(room.outboxes) == 0 {
		delete(n.managers, room.manager)
	}
	return true
}

// deliver posts one letter, with retries, and returns the outcome to count.
func (n *notifier) deliver(ctx context.Context, to string, l *letter, known *noticeCache) string {
	r, k := l.news.Reference(), intent
	if r.IsConstraint() {
		k = constraint
	}
	render := func(body []byte) []byte {
		body = api.AppendID(append(body, `{"`+k.name+`_id":`...), r.ID)
		if !l.news.Gone {
			body = n.view(nil).appendDetails(append(body, `,"`+k.name+`":`...), r)
		}
		return append(known.appendNotices(append(body, `,"subscriptions":`...), l.notices), '}')
	}
	to, _ = url.JoinPath(to, "uss/v1", k.name+"s") // sort has parsed it.
	for range maxPosts {
		ticket := n.usses.awaitTurn(ctx, l.notices[0].Manager, l.written.Add(staleAfter))
		if ticket == nil {
			return "stale"
		}
		slow := time.AfterFunc(postTurn, ticket.Rest)
		status, err := n.post(ctx, to, r.ManagerName(), k.scope, render)
		slow.Stop()
		ticket.Leave()
		switch {
		case err == nil && status < http.StatusMultipleChoices:
			return "delivered"
		case err == nil && status < http.StatusInternalServerError && status != http.StatusTooManyRequests:
			return "refused"
		}
		attempts.Pause(ctx, postPause)
	}
	return "failed"
}

func (n *notifier) post(ctx context.Context, to, manager, scope string, render func([]byte) []byte) (status int, err error) {
	request, err := n.usses.request(ctx, http.MethodPost, to, manager, scope)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	body := newBody(render)
	request.Body, request.ContentLength = body, body.text.Size()
	request.GetBody = func() (io.ReadCloser, error) { return newBody(render), nil }
	response, err := n.usses.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // So that the connection can be used again.
	return response.StatusCode, nil
}
