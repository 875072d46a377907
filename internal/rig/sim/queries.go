package sim

// This file sends the queries. Their requests are put together and encoded before the timing starts.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/compact"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/sender"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// gatherFor is how long the Go client lets one operator's queries gather into one request.
	gatherFor = time.Millisecond
	// requestsInBlock is how many requests' bodies are kept end to end.
	requestsInBlock = 4096
)

// asked is one query. It holds no pointer, since there are millions.
type asked struct {
	due, departs    time.Duration
	account         uint32
	size            uint16 // of its answer, in answerUnitBytes
	provider, metro uint8
	atHub           bool
	viaClient       bool
}

// sharesWith says whether two queries leave in one request.
func (q *asked) sharesWith(other *asked) bool {
	same := q.departs == other.departs && q.provider == other.provider && q.account == other.account
	return same && !q.viaClient && !other.viaClient
}

// asker sends this part's queries.
type asker struct {
	*Load
	purpose string
	queries []asked // in the order of their requests
	// Request n has the queries from firsts[n] to firsts[n+1]. Its body ends at ends[n] in its block.
	firsts, ends []uint32
	blocks       [][]byte
}

func (l *Load) addQueries() {
	a := &asker{Load: l, purpose: fmt.Sprint("queries of part ", l.config.Part)}
	for _, p := range l.served {
		a.queries = append(a.queries, a.drawAt(p)...)
	}
	slices.SortFunc(a.queries, func(a, b asked) int {
		if a.departs != b.departs {
			return cmp.Compare(a.departs, b.departs)
		}
		return cmp.Or(cmp.Compare(a.provider, b.provider), cmp.Compare(a.account, b.account), cmp.Compare(a.due, b.due))
	})
	var due []time.Duration
	for i := range a.queries {
		shares := i > 0 && l.config.Client == GoClient && a.queries[i].sharesWith(&a.queries[i-1])
		if !shares || i-int(a.firsts[len(a.firsts)-1]) == compact.MaxAreas {
			a.firsts, due = append(a.firsts, uint32(i)), append(due, a.queries[i].departs)
		}
	}
	a.firsts = append(a.firsts, uint32(len(a.queries)))
	a.ends, a.blocks = make([]uint32, len(due)), make([][]byte, (len(due)+requestsInBlock-1)/requestsInBlock)
	onAllCores(len(a.blocks), func(from, to int) {
		for block := from; block < to; block++ {
			a.encode(block)
		}
	})
	st := newBareStream(due, a.send)
	st.split = a.split
	l.streams = append(l.streams, st)
}

// drawAt returns this part's queries at a provider.
func (a *asker) drawAt(p int) (queries []asked) {
	c, o, purpose := a.config, a.operators[p], fmt.Sprint(a.purpose, " at ", p)
	perSecond, rng := c.QueriesPerS/float64(c.sharers(p, len(a.operators))), traffic.Rand(c.Seed, "askers of "+purpose, 0)
	for _, due := range c.arrivals(purpose, 0, perSecond*a.country.Share(p)) {
		queries = append(queries, asked{due: due, metro: uint8(a.country.MetroOf(rng, p))})
	}
	for metro := range a.country.Metros {
		for _, due := range c.surge(purpose, metro, perSecond*a.country.ShareIn(metro, p)) {
			queries = append(queries, asked{due: due, metro: uint8(metro)})
		}
	}
	slices.SortFunc(queries, func(a, b asked) int { return cmp.Compare(a.due, b.due) })
	latest := slices.Repeat([]time.Duration{-gatherFor}, len(o.accounts)) // each operator's latest departure
	for i := range queries {
		q := &queries[i]
		q.provider, q.account, q.viaClient, q.departs = uint8(p), uint32(o.sizes.Pick(rng)), c.viaClient(i), q.due
		if !q.viaClient && c.Client == GoClient {
			q.departs = departsAt(q.due, latest[q.account])
			latest[q.account] = q.departs
		}
	}
	return queries
}

// departsAt is the Go client's rule: a query that would follow its operator's latest request within gatherFor waits out that time.
func departsAt(due, latest time.Duration) time.Duration {
	if due <= latest {
		return latest
	}
	return max(due, latest+gatherFor)
}

func (a *asker) area(i uint32) (_ geo.Volume, atHub bool) {
	return a.country.Metros[a.queries[i].metro].Query(traffic.Rand(a.config.Seed, a.purpose, int(i)))
}

func (a *asker) encode(block int) {
	var bodies []byte
	for n := block * requestsInBlock; n < min(len(a.ends), (block+1)*requestsInBlock); n++ {
		if a.config.Client == GoClient {
			bodies = append(bodies, compact.Format)
		}
		for i := a.firsts[n]; i < a.firsts[n+1]; i++ {
			var area geo.Volume
			if area, a.queries[i].atHub = a.area(i); a.config.Client == GoClient {
				bodies = appendArea(bodies, area)
			} else {
				body, _ := json.Marshal(client.QueryRequest{Area: wireArea(area)}) // Its numbers are finite.
				bodies = append(bodies, body...)
			}
		}
		a.ends[n] = uint32(len(bodies))
	}
	a.blocks[block] = bytes.Clone(bodies)
}

func (a *asker) body(n int) []byte {
	if n%requestsInBlock == 0 {
		return a.blocks[n/requestsInBlock][:a.ends[n]]
	}
	return a.blocks[n/requestsInBlock][a.ends[n-1]:a.ends[n]]
}

// unfinished is a query that must be asked again by itself: from a page or, if that is empty, from the start.
type unfinished struct {
	query uint32
	page  string
}

func (a *asker) send(ctx context.Context, n int, s *sample) (err error) {
	first := &a.queries[a.firsts[n]]
	o := a.operators[first.provider]
	s.Class, s.Provider = query, first.provider
	defer o.querying.Add(-1)
	if o.querying.Add(1) > queriesWhileDown && o.down.Load() {
		return errors.New("the provider is down")
	}
	var rest []unfinished
	account := &o.accounts[first.account]
	if first.viaClient {
		rest, ctx = append(rest, unfinished{query: a.firsts[n]}), s.viaClient(ctx)
	} else if rest, err = a.sendEncoded(ctx, account.sendQueries, n, s); err != nil {
		return err
	}
	for _, u := range rest {
		area, _ := a.area(u.query)
		size, err := a.readArea(ctx, account.queries, client.QueryRequest{Area: wireArea(area), Page: u.page})
		if err != nil {
			return err
		}
		a.queries[u.query].addSize(size)
	}
	a.answered.Add(int64(a.firsts[n+1] - a.firsts[n] - 1))
	return nil
}

// sendEncoded sends the nth request. Of its answer it reads only where each page ends.
func (a *asker) sendEncoded(ctx context.Context, via *sender.Sender, n int, s *sample) (rest []unfinished, _ error) {
	var unread error
	request := sender.Request{Method: http.MethodPost, Path: "/v1/query", Body: a.body(n), TakesCompact: true}
	retries, err := via.Do(ctx, request, func(status int, answer []byte) {
		switch {
		case status != http.StatusOK:
			unread = fmt.Errorf("a query got %d: %.300s", status, answer)
		case a.config.Client == GoClient:
			rest, unread = a.skimPages(n, answer)
		default:
			var next string
			a.queries[a.firsts[n]].addSize(len(answer))
			if next, unread = nextPage(answer); next != "" {
				rest = append(rest, unfinished{a.firsts[n], next})
			}
		}
	})
	s.addRetries(retries)
	return rest, cmp.Or(err, unread)
}

func (a *asker) skimPages(n int, answer []byte) (rest []unfinished, _ error) {
	in := compact.Open(answer)
	for i := a.firsts[n]; i < a.firsts[n+1]; i++ {
		before := len(in.Rest)
		if cursor := in.Text(); len(cursor) == 0 { // The node has handed this area back.
			rest = append(rest, unfinished{query: i})
			continue
		}
		for more := true; more; {
			more = len(in.Reservation()) > 0
		}
		if next := in.Text(); len(next) > 0 {
			rest = append(rest, unfinished{i, string(next)})
		}
		a.queries[i].addSize(before - len(in.Rest))
	}
	return rest, in.Err()
}

func (q *asked) addSize(bytes int) {
	q.size = uint16(min(int(q.size)+(bytes+answerUnitBytes/2)/answerUnitBytes, math.MaxUint16))
}

// split gives each query of a request its own sample. Its wait includes the time that it gathered for.
func (a *asker) split(n int, request sample, to []sample) []sample {
	for _, q := range a.queries[a.firsts[n]:a.firsts[n+1]] {
		s := request
		if s.Metro, s.Size = q.metro, q.size; q.atHub {
			s.Class = hubQuery
		}
		if s.Wait != meter.Forever {
			s.Wait += meter.WaitOf(q.departs - q.due)
		}
		to = append(to, s)
	}
	return to
}

// readArea fetches a query's pages to the last, through the Go client, and returns their size. It leaves
// their reservations undecoded: check has recorded them, and judges them later.
func (l *Load) readArea(ctx context.Context, c *client.Client, query client.QueryRequest) (total int, err error) {
	for {
		var size int
		var next string
		if l.config.Client == PlainClient {
			size, next, err = readPlainPage(ctx, c, query)
		} else {
			err = c.QueryRaw(ctx, query, func(page client.RawPage) error {
				size, next = len(page.Bytes), page.Next()
				return nil
			})
		}
		if total, query.Page = total+size, next; err != nil || next == "" {
			return total, err
		}
	}
}
