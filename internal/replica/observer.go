package replica

// This file keeps a copy of a log for someone who has no part in it.
//
// A mirror believes its own seat, and an observer has none. So it takes entries from anyone, and
// holds them back until a checkpoint that a majority has signed names their chain of hashes. It then
// applies them, and compares its own state with the one that they signed. It runs no core, and
// sends nothing but questions (observed.go). See journal/observers.md for the designs that lost.
//
// Invariants:
//
//   - The machine and the disk get only entries and snapshots that a majority has signed.
//   - After a barrier, the machine shows all that was acknowledged before the call (observer_fresh.go).
//   - No one party's word moves it, stops it for good, or makes it drop anything.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// ObserverConfig describes an observer. The fields without a comment are as in Config.
type ObserverConfig struct {
	Group    string
	Dir      string
	Machine  Machine
	Roster   func() *Roster
	Position func() uint64
	Logger   *slog.Logger
	// Believed returns the rosters whose majorities count, newest last. The nodes of the last are asked.
	Believed func() []*Roster
	// Dial reaches a node's ServeObserver.
	Dial func(ctx context.Context, node string) (net.Conn, error)
}

// Observer is a checked copy of a log. It is safe for concurrent use.
type Observer struct {
	cfg    ObserverConfig
	notary ledger.Notary
	fresh  freshness
	resets atomic.Int64
	// certifiedThrough is the last certified position, or the largest number while all that is applied is certified.
	certifiedThrough atomic.Uint64

	// These belong to Run.
	host   *host.Host
	state  *wire.State
	saving sync.WaitGroup
	// disowning has the parties that have said, since the last progress, that their logs lack the applied entry.
	disowning map[string]bool

	mu     sync.Mutex
	status Status // but for what fresh knows
}

// errCopy marks a failure of the observer's own disk or program, which no other source would mend.
var (
	errCopy     = errors.New("the observer cannot keep its copy")
	errDiverged = errors.New("a majority signed another state than the one that their log gives")
)

// noMark is for a disk that never votes, and so need not prove that it has not gone back.
type noMark struct{}

func (noMark) Load() ([]byte, bool) { return nil, false }
func (noMark) Store([]byte)         {}

// OpenObserver restores the machine from the disk. Call Run next, which closes the disk.
func OpenObserver(cfg ObserverConfig) (*Observer, error) {
	o := &Observer{cfg: cfg, notary: ledger.Notary{Group: cfg.Group}, disowning: map[string]bool{}}
	o.fresh.roster = o.sources
	err := o.open()
	if errors.Is(err, disk.ErrCorrupt) {
		err = o.startAgain(Alarm{Kind: core.AlarmDisk, Message: "the copy was damaged, and is being fetched again: " + err.Error()})
	}
	return o, err
}

func (o *Observer) sources() *Roster {
	believed := o.cfg.Believed()
	return believed[len(believed)-1]
}

func (o *Observer) open() error {
	snapshotBytes, err := snapshotGap()
	if err != nil {
		return err
	}
	h, boot, err := host.Open(host.Config{
		FS: vfs.Default, Dir: o.cfg.Dir, Mark: noMark{}, Notary: o.notary, Machine: o.cfg.Machine, Roster: o.cfg.Roster,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), SnapshotBytes: snapshotBytes, Disk: disk.Options{SegmentBytes: snapshotBytes / 4},
	})
	if err != nil {
		return err
	}
	o.host, o.state = h, boot.State
	if _, err := o.apply(boot.Entries); err != nil {
		return errors.Join(err, o.close())
	}
	o.publish()
	return nil
}

func (o *Observer) close() error {
	o.saving.Wait()
	h := o.host
	if o.host = nil; h == nil {
		return nil
	}
	return h.Close()
}

// startAgain empties the copy. The last one that was given up stays beside it, as evidence.
func (o *Observer) startAgain(why Alarm) error {
	o.raise(why)
	o.fresh.forget()
	o.certifiedThrough.Store(0)
	o.resets.Add(1)
	clear(o.disowning)
	aside := o.cfg.Dir + ".replaced"
	if err := errors.Join(o.close(), os.RemoveAll(aside), os.Rename(o.cfg.Dir, aside)); err != nil {
		return err
	}
	return o.open()
}

// Run follows the log until ctx ends, or the observer's own disk or program fails it.
func (o *Observer) Run(ctx context.Context) (err error) {
	var asking sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		asking.Wait()
		err = errors.Join(err, o.close())
	}()
	asking.Go(func() { o.keepAskingEnds(ctx) })
	if err = o.follow(ctx); errors.Is(err, errDiverged) {
		<-ctx.Done() // It stays up to show the alarm, and is never fresh again.
		return nil
	}
	return err
}

// vouched is a checkpoint that a majority has signed.
type vouched struct {
	*wire.Certificate
	signers   []string
	certified bool
}

// oneHonest is how many parties must say a thing for it to be true.
func oneHonest(r *Roster) int { return min(2, len(r.Parties)) }

// vouch returns nil for a checkpoint that too few have signed.
func (o *Observer) vouch(cert *wire.Certificate) *vouched {
	for _, roster := range o.cfg.Believed() {
		signers := o.notary.Cosigners(roster, cert)
		if len(signers) < ledger.Majority(len(roster.Parties)) {
			continue
		}
		sure := &wire.Certificate{Point: cert.Point, MachineHash: cert.MachineHash, LedgerHash: cert.LedgerHash}
		sure.Signatures = slices.DeleteFunc(slices.Clone(cert.Signatures), func(s *wire.Signature) bool { return !s.GetCertified() })
		return &vouched{cert, signers, len(o.notary.Cosigners(roster, sure)) >= oneHonest(roster)}
	}
	return nil
}

// accept stores and applies the entries that lead to a checkpoint. Nothing is synced, since all can be fetched again.
func (o *Observer) accept(entries []*ledger.Entry, v *vouched) error {
	o.state.Commit = v.Point.Index
	if v.certified {
		o.state.Certified = v.Point.Index
		o.certifiedThrough.Store(math.MaxUint64)
	} else {
		o.certifiedThrough.Store(min(o.certifiedThrough.Load(), o.cfg.Position()))
	}
	if err := o.host.Write([]core.Write{{State: o.state, Entries: entries}}); err != nil {
		return fmt.Errorf("%w: %w", errCopy, err)
	}
	own, err := o.apply(entries)
	if err != nil {
		return err
	}
	if !bytes.Equal(own.GetMachineHash(), v.MachineHash) || !bytes.Equal(own.GetLedgerHash(), v.LedgerHash) {
		o.raise(Alarm{Kind: core.AlarmDiverged, Message: fmt.Sprintf("at entry %d, %v: %v", v.Point.Index, errDiverged, v.signers)})
		o.fresh.forget()
		o.resets.Add(1)
		return errDiverged
	}
	if save := o.host.Cosigned(v.Certificate); save != nil {
		o.saving.Go(func() {
			if err := save(); err != nil {
				o.raise(Alarm{Kind: core.AlarmDisk, Message: "a snapshot could not be saved: " + err.Error()})
			}
		})
	}
	clear(o.disowning)
	statement := o.notary.Checkpoint(v.Certificate)
	o.mu.Lock()
	o.status.Checkpoint = Checkpoint{Index: v.Point.Index, Hash: hex.EncodeToString(statement[:]), Signers: v.signers, Age: now()}
	o.mu.Unlock()
	o.publish(entries...)
	return nil
}

// apply returns the observer's own statement, if the last entry is a checkpoint.
func (o *Observer) apply(entries []*ledger.Entry) (own *wire.Certificate, _ error) {
	for run := range slices.Chunk(entries, prepareAhead) {
		var preparing sync.WaitGroup
		for _, e := range run[1:] {
			preparing.Go(func() { o.host.Prepare(e) })
		}
		var outcome ledger.Outcome
		for i := 0; i < len(run) && outcome.Outdated == nil; i++ {
			if outcome = o.host.Apply(run[i]); outcome.Forged && !outcome.Lapsed {
				o.raise(Alarm{Kind: core.AlarmBadBatch, Message: fmt.Sprintf("entry %d has no valid signature, and was skipped", run[i].Index)})
			}
		}
		preparing.Wait()
		if outcome.Outdated != nil {
			return nil, fmt.Errorf("%w: %w", errCopy, outcome.Outdated)
		}
		own = outcome.Checkpoint
	}
	return own, nil
}

// publish tells other goroutines how far the machine has got, and by which entries since the last call.
func (o *Observer) publish(by ...*ledger.Entry) {
	view := o.host.Ledger.View()
	o.mu.Lock()
	s := &o.status
	s.Term, s.Commit, s.Applied, s.Certified, s.Peers = view.Applied.Term, view.Applied.Index, view.Applied.Index, o.state.Certified, nil
	for _, seat := range view.Seats.Current {
		s.Peers = append(s.Peers, Peer{Party: seat.Party, Node: seat.Node, Agrees: slices.Contains(s.Checkpoint.Signers, seat.Party)})
	}
	o.mu.Unlock()
	o.fresh.reach(view.Applied, by)
}

// raise keeps the latest alarm of each kind, and logs the first.
func (o *Observer) raise(a Alarm) {
	o.mu.Lock()
	defer o.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(o.status.Alarms), func(old Alarm) bool { return old.Kind == a.Kind })
	if len(others) == len(o.status.Alarms) {
		o.cfg.Logger.Error("alarm", "kind", a.Kind, "message", a.Message)
	}
	o.status.Alarms = slices.Concat(others, []Alarm{a})
}

// Status describes the observer. It does not know who leads.
func (o *Observer) Status() Status {
	o.mu.Lock()
	s := o.status
	o.mu.Unlock()
	s.Checkpoint.Age = now() - s.Checkpoint.Age // It is stored as a time.
	s.Stale, s.Ready = now()-o.fresh.asOf(), o.Available() == nil
	switch {
	case slices.ContainsFunc(s.Alarms, func(a Alarm) bool { return a.Kind == core.AlarmDiverged }):
		s.Waiting = "nothing: its state differs from the one that a majority signed"
	case s.Ready:
	case o.fresh.hearsEnough():
		s.Waiting = "the log, with which it is catching up"
	default:
		s.Waiting = "two providers that have a majority, and whose charter lists this observer"
	}
	return s
}

// IsCertified is as for a Replica.
func (o *Observer) IsCertified(position uint64) bool { return position <= o.certifiedThrough.Load() }

// Resets counts the times that the machine has stopped being one to answer from.
func (o *Observer) Resets() int { return int(o.resets.Load()) }
