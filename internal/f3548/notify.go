package f3548

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/airpact/airpact/internal/api"
	"github.com/airpact/airpact/internal/f3548/registry"
	"github.com/airpact/airpact/internal/f3548/tally"
	"github.com/airpact/airpact/internal/f3548/token"
)

const (
	// maxNews changes wait to be sorted, and maxQueued notifications wait for each URL.
	maxNews, maxQueued = 4096, 1024
	// maxQueuedNotices and maxOutboxes bound all URLs' queues together.
	maxQueuedNotices, maxOutboxes = 1 << 21, 1024
	// staleAfter is the age at which a notification is dropped.
	staleAfter = 30 * time.Second
	postWait   = 5 * time.Second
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
	news     chan registry.News
	client   *http.Client
	tokens   *lru.Cache[tokenKey, minted]
	outcomes *prometheus.CounterVec
	sending  sync.WaitGroup

	queuedNotices atomic.Int64
	mu            sync.Mutex
	outboxes      map[string]chan letter // by base URL; each has a goroutine until it is empty
}

// letter is one change, for the subscriptions at one URL.
type letter struct {
	news    registry.News
	notices []tally.Notice
	written time.Time
}

type tokenKey struct{ subject, host, scope string }

type minted struct {
	token   string
	renewAt time.Time
}

func newNotifier(s *Server) *notifier {
	n := &notifier{Server: s, news: make(chan registry.News, maxNews), outboxes: map[string]chan letter{}}
	n.tokens, _ = lru.New[tokenKey, minted](maxOutboxes) // Only a size below 1 is an error.
	n.client = &http.Client{
		Timeout: postWait, Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, ForceAttemptHTTP2: true},
		// A redirect could lead to a host that the charter does not list.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	n.outcomes = promauto.With(s.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "airpact_f3548_notifications_total", Help: "Notifications of native changes to standard subscribers, by outcome.",
	}, []string{"outcome"})
	return n
}

func (n *notifier) count(outcome string) { n.outcomes.WithLabelValues(outcome).Inc() }

func (n *notifier) run(ctx context.Context) {
	defer n.client.CloseIdleConnections()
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

// hear runs in the ordered step.
func (n *notifier) hear(news registry.News) {
	select {
	case n.news <- news:
	default:
		n.count("overflowed")
	}
}

func (n *notifier) sort(ctx context.Context, news registry.News) {
	hosts := n.Registry.Index().Charter().Standard.NotificationHosts[n.Provider]
	for _, notices := range byURL(news.Audience.Notices()) {
		u, err := url.Parse(notices[0].URL)
		if err != nil || !slices.ContainsFunc(hosts, func(host string) bool {
			return strings.EqualFold(host, u.Hostname()) || strings.EqualFold(host, u.Host)
		}) {
			n.count("host_not_listed")
		} else if !n.enqueue(ctx, letter{news, notices, time.Now()}) {
			n.count("overflowed")
		}
	}
}

func (n *notifier) enqueue(ctx context.Context, l letter) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	to := l.notices[0].URL
	outbox := n.outboxes[to]
	if len(outbox) == maxQueued || outbox == nil && len(n.outboxes) == maxOutboxes ||
		len(outbox) > 0 && n.queuedNotices.Load() > maxQueuedNotices { // Slow URLs must not shut out one that keeps up.
		return false
	}
	if outbox == nil {
		outbox = make(chan letter, maxQueued)
		n.outboxes[to] = outbox
		n.sending.Go(func() { n.drain(ctx, to, outbox) })
	}
	n.queuedNotices.Add(int64(len(l.notices)))
	outbox <- l
	return true
}

// drain sends one URL's letters in order, until it has had none for a while.
func (n *notifier) drain(ctx context.Context, to string, outbox chan letter) {
	for known := new(roster); ; {
		select {
		case <-ctx.Done():
			return
		case l := <-outbox:
			n.count(n.deliver(ctx, to, l, known))
			n.queuedNotices.Add(-int64(len(l.notices)))
		case <-time.After(time.Second):
			if n.retire(to, outbox) {
				return
			}
		}
	}
}

func (n *notifier) retire(to string, outbox chan letter) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(outbox) == 0 {
		delete(n.outboxes, to)
	}
	return len(outbox) == 0
}

// deliver returns the outcome.
func (n *notifier) deliver(ctx context.Context, to string, l letter, known *roster) string {
	if time.Since(l.written) > staleAfter {
		return "stale"
	}
	r, k := registry.Native(cmp.Or(l.news.New, l.news.Closed)), intent
	if r.IsConstraint() {
		k = constraint
	}
	render := func(body []byte) []byte {
		body = api.AppendID(append(body, `{"`+k.name+`_id":`...), r.ID)
		if l.news.New != nil {
			body = n.view(nil).appendDetails(append(body, `,"`+k.name+`":`...), r)
		}
		return append(known.appendNotices(append(body, `,"subscriptions":`...), l.notices), '}')
	}
	to, _ = url.JoinPath(to, "uss/v1", k.name+"s") // sort has parsed it.
	for range maxPosts {
		switch status, err := n.post(ctx, to, r.ManagerName(), k.scope, render); {
		case err == nil && status < http.StatusMultipleChoices:
			return "delivered"
		case err == nil && status < http.StatusInternalServerError && status != http.StatusTooManyRequests:
			return "refused"
		}
		select {
		case <-ctx.Done():
		case <-time.After(postPause):
		}
	}
	return "failed"
}

func (n *notifier) post(ctx context.Context, to, manager, scope string, render func([]byte) []byte) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	if n.Signer != nil {
		bearer, err := n.token(tokenKey{manager, request.URL.Hostname(), scope})
		if err != nil {
			return 0, err
		}
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	body := newBody(render)
	request.Body, request.ContentLength = body, body.text.Size()
	request.GetBody = func() (io.ReadCloser, error) { return newBody(render), nil }
	response, err := n.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // So that the connection can be used again.
	return response.StatusCode, nil
}

func (n *notifier) token(key tokenKey) (string, error) {
	now := n.now()
	if m, ok := n.tokens.Get(key); ok && now.Before(m.renewAt) {
		return m.token, nil
	}
	bearer, err := n.Signer.Mint(key.subject, key.host, key.scope, now.Add(token.MaxLife/2))
	if err == nil {
		n.tokens.Add(key, minted{bearer, now.Add(token.MaxLife / 4)})
	}
	return bearer, err
}
