package sim

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"time"
)

// partsFormat is the version of what the parts of a run say to each other.
const partsFormat = 6

// meeting joins the load machines of one run. It goes in rounds: each part
// hands something to the first part's table, and waits until all have.
// Only simulated traffic passes through it, never a credential.
type meeting struct {
	part   int
	parts  int
	host   string      // this part's own, as the others reach it
	port   int         // the first part's
	table  *table      // at the first part
	remote *rpc.Client // at the others
	leave  func()
	ahead  time.Duration // how far this machine's clock is ahead of the first part's
	skew   time.Duration // the most by which any two parts' clocks differ
}

// table is the first part's side of a meeting. Its methods are called by net/rpc.
type table struct {
	parts  int
	broken context.Context // ends when any part has gone
	mu     sync.Mutex
	rounds map[string]*round
}

type round struct {
	shares  [][]byte
	missing int
	full    chan struct{}
}

// Share is a part's contribution to a round. It is exported for net/rpc.
type Share struct {
	Round string
	Part  int
	Data  []byte
}

func (t *table) Now(_ int, unixNano *int64) error {
	*unixNano = time.Now().UnixNano()
	return nil
}

// Put returns the number of parts, once each has put its share.
func (t *table) Put(s Share, parts *int) error {
	t.mu.Lock()
	r := t.rounds[s.Round]
	if r == nil {
		r = &round{shares: make([][]byte, t.parts), missing: t.parts, full: make(chan struct{})}
		t.rounds[s.Round] = r
	}
	if s.Part < 0 || s.Part >= t.parts || r.shares[s.Part] != nil {
		t.mu.Unlock()
		return fmt.Errorf("part %d is taken, or is not one of the first part's %d", s.Part+1, t.parts)
	}
	r.shares[s.Part] = append([]byte{}, s.Data...)
	if r.missing--; r.missing == 0 {
		close(r.full)
	}
	t.mu.Unlock()
	select {
	case <-r.full:
	case <-t.broken.Done():
	}
	select {
	case <-r.full:
	default:
		return errors.New("another part of the run has stopped")
	}
	*parts = t.parts
	return nil
}

// Get returns one share.
func (t *table) Get(s Share, data *[]byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rounds[s.Round]
	if r == nil || s.Part < 0 || s.Part >= t.parts {
		return errors.New("there is no such share")
	}
	*data = r.shares[s.Part]
	return nil
}

func meet(ctx context.Context, config Config, address string) (*meeting, error) {
	if config.Part > 0 {
		return join(ctx, config, address)
	}
	broken, breakUp := context.WithCancel(ctx)
	m := &meeting{parts: config.Parts, table: &table{parts: config.Parts, broken: broken, rounds: map[string]*round{}}, leave: breakUp}
	if config.Parts == 1 {
		return m, nil
	}
	server := rpc.NewServer()
	listener, err := net.Listen("tcp", address)
	if err = errors.Join(err, server.RegisterName("table", m.table)); err != nil {
		breakUp()
		return nil, fmt.Errorf("listen for the other parts: %w", err)
	}
	m.locate(listener.Addr(), listener.Addr())
	var guests sync.WaitGroup
	guests.Go(func() {
		for range config.Parts - 1 {
			if conn, err := listener.Accept(); err == nil {
				context.AfterFunc(broken, func() { _ = conn.SetDeadline(time.Now().Add(5 * time.Second)) })
				guests.Go(func() { server.ServeConn(guest{conn, breakUp}) })
			}
		}
	})
	m.leave = func() { breakUp(); _ = listener.Close(); guests.Wait() }
	config.sayf("waiting at %s for %d more parts", listener.Addr(), config.Parts-1)
	return m, nil
}

func (m *meeting) locate(own, first net.Addr) {
	m.host, m.port = own.(*net.TCPAddr).IP.String(), first.(*net.TCPAddr).Port
}

// guest is another part's connection, which breaks up the meeting when it ends.
type guest struct {
	net.Conn
	breakUp func()
}

func (g guest) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if err != nil {
		g.breakUp()
	}
	return n, err
}

func join(ctx context.Context, config Config, address string) (*meeting, error) {
	for began := time.Now(); ; {
		conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, "tcp", address)
		if err == nil {
			remote := rpc.NewClient(conn)
			m := &meeting{part: config.Part, parts: config.Parts, remote: remote, leave: func() { _ = remote.Close() }}
			m.locate(conn.LocalAddr(), conn.RemoteAddr())
			return m, nil
		}
		if time.Since(began) > 2*time.Minute || !pause(ctx, 200*time.Millisecond) {
			return nil, fmt.Errorf("reach the first part: %w", err)
		}
	}
}

// exchange hands own to a round and, if asked, returns every part's.
func exchange[T any](ctx context.Context, m *meeting, name string, own T, wantAll bool) (all []T, err error) {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(own); err != nil {
		return nil, err
	}
	put, get := m.table.Put, m.table.Get
	if m.remote != nil {
		defer context.AfterFunc(ctx, m.leave)()
		put = func(s Share, parts *int) error { return m.remote.Call("table.Put", s, parts) }
		get = func(s Share, data *[]byte) error { return m.remote.Call("table.Get", s, data) }
	}
	var parts int
	err = put(Share{Round: name, Part: m.part, Data: data.Bytes()}, &parts)
	if wantAll {
		all = make([]T, parts)
	}
	for part := 0; part < len(all) && err == nil; part++ {
		var share []byte
		err = get(Share{Round: name, Part: part}, &share)
		if err == nil {
			err = gob.NewDecoder(bytes.NewReader(share)).Decode(&all[part])
		}
	}
	if err != nil {
		return nil, fmt.Errorf("exchange %s with the other parts: %w", name, err)
	}
	return all, nil
}

// agree makes sure that all parts mean the same run, and returns the first part's terms.
func (m *meeting) agree(ctx context.Context, config Config, offered terms) (terms, error) {
	type offer struct {
		Run   string
		Terms terms
	}
	run := fmt.Sprintf("format %d: %s, seed %d, scale %g, %v, %g writes, %g queries, %d subscriptions, %d parts, bare %t, issued %t, preloaded %t",
		partsFormat,
		config.Scenario, config.Seed, config.Scale, config.Duration, config.WritesPerS, config.QueriesPerS, config.Subscriptions, config.Parts,
		config.Bare, config.Issued, config.Preloaded != "")
	offers, err := exchange(ctx, m, "terms", offer{run, offered}, true)
	if err != nil {
		return terms{}, err
	}
	if i := slices.IndexFunc(offers, func(o offer) bool { return o.Run != run }); i >= 0 {
		return terms{}, fmt.Errorf("give every part the same flags: this one has %q, and part %d has %q", run, i+1, offers[i].Run)
	}
	return offers[0].Terms, nil
}

// commonTime waits until every part has come to a round, and returns one moment, by this machine's clock.
func (m *meeting) commonTime(ctx context.Context, round string) (time.Time, error) {
	type ready struct {
		At          time.Time // by the first part's clock
		Least, Most time.Duration
	}
	own := ready{}
	if m.remote != nil {
		own.Least, own.Most = math.MinInt64, math.MaxInt64
		for range 20 { // The first part read its clock between sent and the answer.
			sent, there := time.Now(), int64(0)
			if err := m.remote.Call("table.Now", 0, &there); err != nil {
				return time.Time{}, fmt.Errorf("read the first part's clock: %w", err)
			}
			own.Least, own.Most = max(own.Least, sent.Sub(time.Unix(0, there))), min(own.Most, time.Since(time.Unix(0, there)))
		}
		m.ahead = (own.Least + own.Most) / 2
	}
	own.At = time.Now().Add(-m.ahead)
	all, err := exchange(ctx, m, round, own, true)
	if err != nil {
		return time.Time{}, err
	}
	for _, r := range all {
		if own.Least, own.Most = min(own.Least, r.Least), max(own.Most, r.Most); r.At.After(own.At) {
			own.At = r.At
		}
	}
	if len(all) > 1 {
		m.skew = own.Most - own.Least + 2*time.Millisecond // and a little for drift
	}
	return time.Now().Add(time.Until(own.At.Add(m.ahead + 500*time.Millisecond))), nil
}

// gather hands own to a round. At the first part, it then calls add with what each of the others handed in.
func gather[T any](ctx context.Context, m *meeting, round string, own T, add func(other T)) error {
	if m.parts == 1 {
		return nil
	}
	all, err := exchange(ctx, m, round, own, m.part == 0)
	if err != nil || m.part > 0 {
		return err
	}
	m.table.forget(round)
	for _, other := range all[1:] {
		add(other)
	}
	return nil
}

// forget frees a round that no part will ask for again.
func (t *table) forget(round string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.rounds, round)
}
