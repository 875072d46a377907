package f3548

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/base/outbound"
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
	outcomes

	mu       sync.Mutex
	outboxes map[string]*outbox   // by base URL; each has a goroutine until it is empty
	managers map[string]*mailroom // those that have an outbox
}

// outbox is the one queue of a URL, however many managers subscribe with it. It counts against one of them.
type outbox struct {
	to      string
	room    *mailroom
	letters chan *letter
}

// mailroom is what waits to be sent to one manager, so that no other's is held up or dropped for it.
type mailroom struct {
	manager       string
	outboxes      int
	queuedNotices atomic.Int64
}

// letter is one change, for the subscriptions at one URL.
type letter struct {
	news    registry.News
	notices []tally.Notice
	written time.Time
}

func (l *letter) weight() int64 { return int64(letterNotices + len(l.notices)) }

func newNotifier(s *Server) *notifier {
	counts := s.newOutcomes("airpact_f3548_notifications_total", "Notifications of native changes to standard subscribers, by outcome.",
		"delivered", "refused", "failed", "stale", "overflowed", "missed", "undone")
	return &notifier{Server: s, outboxes: map[string]*outbox{}, managers: map[string]*mailroom{}, outcomes: counts}
}

func (n *notifier) run(ctx context.Context) {
	for ; ctx.Err() == nil; attempts.Pause(ctx, cadence.Near(dutyInterval)) {
		if n.Notifies() {
			n.serveDuty(ctx)
		}
	}
}

// serveDuty notifies for as long as this node is the one to. It then drops what it has not
// sent, which could otherwise arrive after its successor's newer news.
func (n *notifier) serveDuty(ctx context.Context) {
	ctx, resign := context.WithCancel(ctx)
	var parts sync.WaitGroup
	news := make(chan registry.News, maxNews)
	parts.Go(func() { n.listen(ctx, news) })
	parts.Go(func() {
		for ctx.Err() == nil && n.Notifies() {
			attempts.Pause(ctx, cadence.Near(dutyInterval))
		}
		resign()
	})
	for {
		select {
		case <-ctx.Done():
			parts.Wait()
			return
		case first := <-news:
			n.sort(ctx, first, &parts)
			for range len(news) {
				n.sort(ctx, <-news, &parts)
			}
			time.Sleep(newsPause)
		}
	}
}

// listen passes on the registry's news until ctx ends. It begins behind a barrier, since what a node
// replays is no news, and goes on whether or not the pool has a leader.
func (n *notifier) listen(ctx context.Context, news chan<- registry.News) {
	defer n.Registry.Listen(nil)
	hear := func(one registry.News) { // It runs while the log is being applied, so it never waits.
		if one.Interrupted {
			if n.Registry.HasSubscriptions(n.Provider) {
				n.count("missed")
			}
			return
		}
		select {
		case news <- one:
		default:
			n.count("overflowed")
		}
	}
	for ; ctx.Err() == nil; attempts.Pause(ctx, cadence.Near(dutyInterval)) {
		if !n.Registry.HasListener() && n.Log.Barrier(ctx) == nil {
			n.Registry.Listen(hear)
		}
	}
}

func (n *notifier) sort(ctx context.Context, news registry.News, senders *sync.WaitGroup) {
	for _, notices := range byURL(news.Audience.Notices()) {
		if !n.usses.listed(notices[0].URL) {
			n.count("host_not_listed")
		} else if !n.enqueue(ctx, &letter{news, notices, time.Now()}, senders) {
			n.count("overflowed")
		}
	}
}

func (n *notifier) enqueue(ctx context.Context, l *letter, senders *sync.WaitGroup) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	box := n.outboxes[l.notices[0].URL]
	if box == nil {
		if box = n.open(l.notices); box == nil {
			return false
		}
		senders.Go(func() { n.drain(ctx, box) })
	}
	// Slow URLs must not shut out one that keeps up.
	if waiting := len(box.letters); waiting == maxQueued || waiting > 0 && box.room.queuedNotices.Load() > maxQueuedNotices {
		return false
	}
	box.room.queuedNotices.Add(l.weight())
	box.letters <- l
	return true
}

// open makes an outbox for the first of a letter's managers that has room for one. It needs mu.
func (n *notifier) open(notices []tally.Notice) *outbox {
	for _, notice := range notices {
		manager := "" // of those that have just been deleted
		if sub := n.Registry.Subscription(notice.ID); sub != nil {
			manager = sub.Manager
		}
		room := cmp.Or(n.managers[manager], &mailroom{manager: manager})
		if room.outboxes < maxOutboxes {
			box := &outbox{notice.URL, room, make(chan *letter, maxQueued)}
			room.outboxes++
			n.managers[manager], n.outboxes[box.to] = room, box
			return box
		}
	}
	return nil
}

// drain sends one URL's letters in order, until it has had none for a while. Once ctx has ended they are all stale.
func (n *notifier) drain(ctx context.Context, box *outbox) {
	for known := new(noticeCache); ; {
		select {
		case l := <-box.letters:
			n.count(n.deliver(ctx, box, l, known))
			box.room.queuedNotices.Add(-l.weight())
			continue
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
		if n.retire(box) {
			return
		}
	}
}

func (n *notifier) retire(box *outbox) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(box.letters) > 0 {
		return false
	}
	delete(n.outboxes, box.to)
	box.room.outboxes--
	if box.room.outboxes == 0 {
		delete(n.managers, box.room.manager)
	}
	return true
}

// deliver posts one letter, with retries, and returns the outcome to count.
func (n *notifier) deliver(ctx context.Context, box *outbox, l *letter, known *noticeCache) string {
	r := l.news.Reference()
	k := kindOf(r)
	render := func(body []byte) []byte {
		return append(known.appendNotices(n.appendNews(body, r, l.news.Gone), l.notices), '}')
	}
	to, _ := url.JoinPath(box.to, "uss/v1", k.name+"s") // sort has parsed it.
	for try := range maxPosts {
		ticket := n.usses.awaitTurn(ctx, box.room.manager, l.written.Add(staleAfter))
		if ticket == nil {
			return "stale"
		}
		if !n.Notifies() { // It may have been paused since it last looked.
			ticket.Leave()
			return "stale"
		}
		slow := time.AfterFunc(postTurn, ticket.Rest)
		status, err := n.post(ctx, to, registry.NativeManager+r.Owner, k.scope, render)
		slow.Stop()
		ticket.Leave()
		switch {
		case err == nil && status < http.StatusMultipleChoices:
			return "delivered"
		case status == http.StatusUnauthorized && try < maxPosts-1: // The next try has a new token.
		case err == nil && status < http.StatusInternalServerError && status != http.StatusTooManyRequests:
			return "refused"
		}
		attempts.Pause(ctx, postPause)
	}
	return "failed"
}

// appendNews appends a notification, up to its list of subscriptions.
func (n *notifier) appendNews(body []byte, r *registry.Reference, gone bool) []byte {
	name := kindOf(r).name
	body = api.AppendID(append(body, `{"`+name+`_id":`...), r.ID)
	if !gone {
		body = n.view(nil).appendDetails(append(body, `,"`+name+`":`...), r)
	}
	return append(body, `,"subscriptions":`...)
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
	status, err = outbound.Send(n.usses.client, request)
	if status == http.StatusUnauthorized {
		n.usses.dropTokens(request.URL.Hostname())
	}
	return status, err
}
