package f3548

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const (
	// A USS can give out an intent's details only once it has had the answer to its write. So the
	// first try comes after learnPause, and each of the rest after twice as long: about 100 s in all.
	learnPause, learnTries = 50 * time.Millisecond, 11
	// maxLearning is how many of one manager's intents may wait to be learned, and maxFetching how many are read at once.
	maxLearning, maxFetching = 1024, 16
	maxDetailsBytes          = 4 << 20
	// sweepInterval is how often a provider looks for intents that no node of its own is learning.
	sweepInterval = time.Second
)

// learner reads an intent's priority from the intent's own USS, and logs it. No request waits
// for it. Whatever goes wrong, the priority stays unknown, and so nothing outranks the intent.
//
// The node that answers a write starts at once. But a write can land with no answer, and its
// node can stop, so the node that notifies also takes up every intent that stays unknown.
type learner struct {
	*Server
	written chan *registry.Reference
	outcomes
}

// managerLoad is what one manager has under way, so that no other's is held up or dropped for it.
type managerLoad struct {
	waiting  int
	fetching chan struct{}
}

func newLearner(s *Server) *learner {
	counts := s.newOutcomes("airpact_f3548_priorities_total", "Attempts to learn a standard intent's priority from its USS, by outcome.",
		"learned", "not_higher", "failed", "overflowed")
	return &learner{Server: s, written: make(chan *registry.Reference, maxNews), outcomes: counts}
}

// learn queues an intent whose priority is to be read. It never waits.
func (l *learner) learn(r *registry.Reference) {
	if !l.usses.listed(r.URL) {
		l.count("host_not_listed")
		return
	}
	select {
	case l.written <- r:
	default:
		l.count("overflowed")
	}
}

func (l *learner) run(ctx context.Context) {
	var learning sync.WaitGroup
	defer learning.Wait()
	loads, done := map[string]*managerLoad{}, make(chan string)
	// taken has the versions that await a priority, as far as this node knows, and says whether it has tried them.
	taken := map[index.Token]bool{}
	take := func(r *registry.Reference) bool {
		p := loads[r.Manager]
		if p == nil {
			p = &managerLoad{fetching: make(chan struct{}, maxFetching)}
			loads[r.Manager] = p
		} else if p.waiting == maxLearning {
			return false
		}
		p.waiting++
		learning.Go(func() {
			l.count(l.learnOne(ctx, r, p))
			select {
			case done <- r.Manager:
			case <-ctx.Done():
			}
		})
		return true
	}
	for sweeps := time.Tick(sweepInterval); ; {
		select {
		case <-ctx.Done():
			return
		case manager := <-done:
			loads[manager].waiting--
			if loads[manager].waiting == 0 {
				delete(loads, manager)
			}
		case r := <-l.written:
			if taken[r.Token] = taken[r.Token] || take(r); !taken[r.Token] {
				l.count("overflowed")
			}
		case <-sweeps:
			taken = l.sweep(taken, take)
		}
	}
}

// sweep takes the intents that were already waiting at the last sweep, unless this node has tried them.
func (l *learner) sweep(taken map[index.Token]bool, take func(*registry.Reference) bool) map[index.Token]bool {
	next := map[index.Token]bool{}
	if !l.Notifies() || !l.Log.Status().Ready {
		return next
	}
	for _, r := range l.Registry.Unranked(l.Provider) {
		tried, waited := taken[r.Token]
		next[r.Token] = tried || waited && l.usses.listed(r.URL) && take(r)
	}
	return next
}

// learnOne reads and logs one intent's priority, with retries, and returns the outcome to count.
func (l *learner) learnOne(ctx context.Context, r *registry.Reference, p *managerLoad) string {
	var err error
	for try := range learnTries {
		attempts.Pause(ctx, learnPause<<try)
		if present := l.Registry.Reference(r.ID); ctx.Err() != nil || present == nil || present.Token != r.Token || !present.AwaitsPriority() {
			return "replaced"
		}
		var priority uint32
		p.fetching <- struct{}{}
		priority, err = l.fetch(ctx, r)
		<-p.fetching
		if err != nil {
			continue
		}
		var result *registry.Result
		result, err = l.record(ctx, r, priority)
		if err != nil {
			continue
		}
		return l.judge(ctx, r, result)
	}
	l.Logger.Warn("an intent's priority could not be learned, so nothing can outrank it", "intent", r.ID, "manager", r.Manager, "error", err)
	return "failed"
}

// fetch returns the priority that the details of this very version state.
func (l *learner) fetch(ctx context.Context, r *registry.Reference) (uint32, error) {
	from, _ := url.JoinPath(r.URL, "uss/v1/operational_intents", r.ID.String()) // learn has parsed it.
	request, err := l.usses.request(ctx, http.MethodGet, from, registry.NativeManager+l.Provider, token.StrategicCoordination)
	if err != nil {
		return 0, err
	}
	response, err := l.usses.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		l.usses.doubtTokens(request.URL.Hostname())
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxDetailsBytes))
	if err != nil {
		return 0, err
	} else if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("its USS answered %s", response.Status)
	}
	ticket := l.usses.awaitTurn(ctx, r.Manager, time.Now().Add(callWait))
	if ticket == nil {
		return 0, errors.New("this node is too busy")
	}
	defer ticket.Leave()
	return priorityIn(text, r.OVN())
}

func priorityIn(text []byte, ovn string) (uint32, error) {
	var answer struct {
		Intent struct {
			Reference struct {
				OVN string `json:"ovn"`
			} `json:"reference"`
			Details *struct {
				Priority int64 `json:"priority"`
			} `json:"details"`
		} `json:"operational_intent"`
	}
	if err := json.Unmarshal(text, &answer); err != nil {
		return 0, err
	} else if answer.Intent.Reference.OVN != ovn || answer.Intent.Details == nil {
		return 0, errors.New("its USS gave no details of the present version")
	}
	return uint32(min(max(answer.Intent.Details.Priority, 0), math.MaxUint32)), nil
}

func (l *learner) record(ctx context.Context, r *registry.Reference, priority uint32) (*registry.Result, error) {
	command := &wire.Command{
		Id: r.ID[:], Manager: r.Manager, Version: r.OVN(), Nonce: make([]byte, 16),
		Action: &wire.Command_LearnPriority{LearnPriority: &wire.LearnPriority{Priority: priority}},
	}
	rand.Read(command.Nonce)
	pending, err := l.Log.Submit(l.Registry.Encode(command), replica.Ordinary)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	answer, err := pending.Wait(ctx)
	if result, ok := answer.(*registry.Result); ok && !result.Unpaid {
		return result, nil
	}
	return nil, errors.Join(replica.ErrUnknown, err)
}

// judge returns the outcome of a command, and flags an intent that went over a reservation which it does not outrank.
func (l *learner) judge(ctx context.Context, r *registry.Reference, result *registry.Result) string {
	present := l.Registry.Reference(r.ID)
	stands := present != nil && present.Token == r.Token && r.State <= index.Activated
	if result.Outcome == registry.Forbidden || result.Outcome == registry.Conflict && stands {
		l.Logger.Warn("an intent's priority was refused, so nothing can outrank it", "intent", r.ID, "manager", r.Manager, "reason", result.Reason)
		return "failed"
	} else if result.Outcome != registry.Done {
		return "replaced"
	}
	if e := result.Reference.Entry; e.Shared && e.Plain {
		ctx, cancel := context.WithTimeout(ctx, callWait)
		defer cancel()
		others, _ := l.Registry.Index().Reader(ctx).Overlapping(e) // Only a warning depends on them.
		for _, other := range others {
			if other.Kind == index.Reservation && !other.Undeclared && other.Priority >= e.Priority {
				l.Logger.Warn("an intent overlaps a reservation that it does not outrank, and must move",
					"intent", r.ID, "manager", r.Manager, "priority", e.Priority, "reservation", other.ID)
				return "not_higher"
			}
		}
	}
	return "learned"
}
