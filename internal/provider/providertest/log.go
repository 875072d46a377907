package providertest

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/replica"
)

type machine interface {
	Prepare(party string, command []byte) any
	Apply(party string, prepared any) any
	Reset()
}

// group is one log. Its lock guards the logs of all its members.
type group struct {
	mu      sync.Mutex
	entries []*entry
	members []*Log
	ordered uint64 // entries, on every branch
	undos   int
	slow    sync.WaitGroup // commands that are on their way
	// forgotten is how many entries' branches no node knows.
	forgotten uint64
	// While weak, only so many entries, and the index up to that cursor, are certified.
	weak             bool
	certifiedEntries int
	certifiedCursor  uint64
}

type entry struct {
	from    *Log
	command []byte
	result  chan any
	branch  uint64 // no other entry has had it
	// anchor is the branch of the last entry that its node had applied, or 0. It is void in a log without that entry.
	anchor uint64
}

// Wait implements replica.Pending.
func (e *entry) Wait(ctx context.Context) (any, error) {
	if len(e.result) > 0 {
		return <-e.result, nil
	}
	select {
	case result := <-e.result:
		return result, nil
	case <-ctx.Done():
		return nil, replica.ErrUnknown
	}
}

// Log is one node's view of a log. With no fault set, a command is applied at
// every node before Submit returns.
type Log struct {
	barrierTakes, commandTakes atomic.Int64
	heldRound                  atomic.Pointer[round]

	group   *group
	party   string
	machine machine
	seat    bool

	applied      int
	barriers     int
	cut, lagging bool
	deposed      bool
	starved      bool
	leads        bool
	intercept    func(command []byte) Fate
	held         []*entry
}

// Fate is what becomes of a submitted command.
type Fate uint8

// The fates.
const (
	Deliver    Fate = iota
	Shed            // Submit returns replica.ErrOverloaded
	Hold            // it is not ordered until Release, if ever
	LoseAnswer      // it is applied, but Wait runs out of time
	GiveUp          // as Hold, but Wait ends at once, as at a node that has lost its majority
)

func (g *group) join(party string, m machine, seat bool) *Log {
	l := &Log{group: g, party: party, machine: m, seat: seat}
	g.members = append(g.members, l)
	return l
}

func (g *group) order(entries ...*entry) {
	entries = slices.DeleteFunc(entries, g.void)
	for _, e := range entries {
		g.ordered++
		e.branch = g.ordered
	}
	g.entries = append(g.entries, entries...)
	for _, l := range g.members {
		if !l.lagging || len(entries) > 0 && entries[0].from == l {
			l.catchUp()
		}
	}
}

func (g *group) void(e *entry) bool {
	for _, before := range slices.Backward(g.entries) {
		if before.branch == e.anchor {
			return false
		}
	}
	return e.anchor != 0
}

func (l *Log) applies() bool { return !l.cut && !l.deposed && !l.starved }

func (l *Log) catchUp() {
	for ; l.applies() && l.applied < len(l.group.entries); l.applied++ {
		e := l.group.entries[l.applied]
		if result := l.machine.Apply(e.from.party, l.machine.Prepare(e.from.party, e.command)); e.from == l {
			e.result <- result
		}
	}
}

func (l *Log) change(edit func()) {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	edit()
	l.group.order()
}

// Cut parts the node from the majority, or joins it again.
func (l *Log) Cut(cut bool) { l.change(func() { l.cut = cut }) }

// Lag makes the node apply others' commands only at a barrier or a command of its own.
func (l *Log) Lag(lagging bool) { l.change(func() { l.lagging = lagging }) }

// Depose makes the node a leader that has not heard of its successor. It applies
// nothing and its barriers fail, but its commands still reach the log.
func (l *Log) Depose(deposed bool) { l.change(func() { l.deposed = deposed }) }

// Starve makes the node one that learns what is committed, but has no time to apply it. Its barriers fail.
func (l *Log) Starve(starved bool) { l.change(func() { l.starved = starved }) }

// Lead makes the node a working leader, whether or not another is one.
func (l *Log) Lead(leads bool) { l.change(func() { l.leads = leads }) }

// Intercept lets decide, which may be nil, choose each command's fate. It runs
// with no lock held, so it may use the pool.
func (l *Log) Intercept(decide func(command []byte) Fate) { l.change(func() { l.intercept = decide }) }

// Release orders the commands that were held, even if the node has since been cut off.
func (l *Log) Release() {
	l.change(func() {
		l.group.order(l.held...)
		l.held = nil
	})
}

// Submit implements provider.Log.
func (l *Log) Submit(command []byte, class replica.Class) (replica.Pending, error) {
	return l.SubmitSince(l.Undos(), command, class)
}

// SubmitSince implements provider.Log.
func (l *Log) SubmitSince(undos int, command []byte, _ replica.Class) (replica.Pending, error) {
	if err := l.Available(); err != nil {
		return nil, err
	}
	l.group.mu.Lock()
	intercept, fate := l.intercept, Deliver
	l.group.mu.Unlock()
	if intercept != nil {
		fate = intercept(command)
	}
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if undos != l.group.undos {
		return nil, replica.ErrUndone
	}
	e := &entry{from: l, command: command, result: make(chan any, 1)}
	if l.applied > 0 {
		e.anchor = l.group.entries[l.applied-1].branch
	}
	switch fate {
	case Shed:
		return nil, replica.ErrOverloaded
	case Hold:
		l.held = append(l.held, e)
		return e, nil
	case GiveUp:
		l.held = append(l.held, e)
		ended := &entry{result: make(chan any, 1)}
		ended.result <- nil
		return ended, nil
	}
	if takes := time.Duration(l.commandTakes.Load()); takes > 0 {
		l.group.slow.Go(func() {
			time.Sleep(takes)
			l.change(func() { l.group.order(e) })
		})
		return e, nil
	}
	if l.group.order(e); fate == LoseAnswer {
		return &entry{}, nil
	}
	return e, nil
}

// Barrier implements provider.Log.
func (l *Log) Barrier(ctx context.Context) error { return l.JoinRound().Wait(ctx) }

// JoinRound implements provider.Log. Callers share only a round that is held.
func (l *Log) JoinRound() replica.Round {
	if held := l.heldRound.Load(); held != nil {
		return held
	}
	return &round{ends: time.Now().Add(time.Duration(l.barrierTakes.Load())), prove: sync.OnceValue(l.prove)}
}

// HoldRound makes all barriers share one round, which ends when release is called.
func (l *Log) HoldRound() (release func()) {
	held := &round{released: make(chan struct{}), prove: sync.OnceValue(l.prove)}
	l.heldRound.Store(held)
	return func() {
		l.heldRound.Store(nil)
		close(held.released)
	}
}

type round struct {
	released chan struct{} // may be nil
	ends     time.Time
	prove    func() error
}

func (r *round) Wait(ctx context.Context) error {
	if r.released != nil {
		select {
		case <-r.released:
		case <-ctx.Done():
			return replica.ErrNoMajority
		}
	}
	if err := sleep(ctx, time.Until(r.ends)); err != nil {
		return err
	}
	return r.prove()
}

func (l *Log) prove() error {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if l.barriers++; !l.applies() {
		return replica.ErrNoMajority
	}
	l.catchUp()
	return nil
}

// Resets is zero, since this log is never reopened.
func (l *Log) Resets() int { return 0 }

// Relieve does nothing, since this log has no seats.
func (l *Log) Relieve(string) {}

// SlowBarriers makes each barrier take so long, as it does while a log elects a leader.
func (l *Log) SlowBarriers(takes time.Duration) { l.barrierTakes.Store(int64(takes)) }

// SlowCommands makes each command take so long to be ordered.
func (l *Log) SlowCommands(takes time.Duration) { l.commandTakes.Store(int64(takes)) }

// Barriers counts the calls of Barrier.
func (l *Log) Barriers() int {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	return l.barriers
}

// BeginBarrier implements book.Log. It proves nothing of what comes after the call.
func (l *Log) BeginBarrier() func(context.Context) error {
	ends, err := time.Now().Add(time.Duration(l.barrierTakes.Load())), l.prove()
	return func(ctx context.Context) error { return cmp.Or(sleep(ctx, time.Until(ends)), err) }
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Available implements provider.Log.
func (l *Log) Available() error {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if l.cut {
		return replica.ErrNoMajority
	}
	return nil
}

// Status implements provider.Log.
func (l *Log) Status() replica.Status {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	s := replica.Status{Ready: !l.cut, Voter: l.seat, Leader: "alpha-1", IsLeader: !l.cut && (l.seat || l.deposed || l.leads)}
	s.Commit, s.Applied = uint64(l.applied), uint64(l.applied)
	if l.starved {
		s.Commit = uint64(len(l.group.entries))
	}
	return s
}

// network delivers at once, between nodes that are not cut off.
type network struct {
	pool *Pool
	node *Node
	// provider is the node's.
	provider string
	// channel is positionChannel or trackChannel.
	channel int
}

const positionChannel, trackChannel = 0, 1

// DropMessages loses the positions and tracks that this node sends to the nodes for which drop is true. It may be nil.
func (n *Node) DropMessages(drop func(to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drops = drop
}

func (w network) Send(to string, message []byte) { w.Post(to, message) }

func (w network) Listen(onMessage func(string, string, []byte), _ func(string), _ func(string, net.Conn)) {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	w.node.receive[w.channel] = onMessage
}

func (network) Push(string) {}

func (w network) Post(to string, message []byte) {
	peer := w.pool.nodes[to]
	if peer == nil || peer.IndexLog.Available() != nil {
		return
	}
	w.node.mu.Lock()
	drops := w.node.drops
	w.node.mu.Unlock()
	peer.mu.Lock()
	receive := peer.receive[w.channel]
	peer.mu.Unlock()
	if receive != nil && (drops == nil || !drops(to)) {
		receive(w.node.Name, w.provider, message)
	}
}
