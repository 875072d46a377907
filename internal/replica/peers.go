package replica

// This file carries what does not go through the core: snapshots, and the reports
// that a node in trouble asks for. Each has a connection of its own, on which the
// dialler sends one host.Question and the peer answers and closes.

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	maxQuestionBytes = 1 << 10
	// freshPatience leaves a report the time to arrive within streamPatience.
	freshPatience = 2 * time.Second
)

// peers implements host.Peers. Its connections close when ctx ends.
type peers struct {
	r      *Replica
	roster *Roster         // the newest that the node knows
	ctx    context.Context //nolint:containedctx // host.Peers is also the simulation's, which has no contexts
}

// peers may be called only by whoever has the machine.
func (r *Replica) peers(ctx context.Context) peers {
	roster := r.cfg.Roster()
	if contacts := r.contacts.Load(); contacts != nil && contacts.Version > roster.Version {
		roster = contacts
	}
	return peers{r, roster, ctx}
}

func (p peers) dial(peer string, q host.Question) (*stream, error) {
	conn, err := p.r.cfg.Network.Dial(p.ctx, peer) // The network limits the wait.
	if err != nil {
		return nil, err
	}
	s := newStream(p.ctx, conn)
	if err := json.NewEncoder(s).Encode(q); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func (p peers) Holders() []string {
	if p.r.cfg.Witness == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.ctx, streamPatience)
	defer cancel()
	holding := p.r.cfg.Witness.ask(ctx, &wire.Petition{})
	return slices.DeleteFunc(p.others(), func(node string) bool { return !core.Holds(holding, node) })
}

func (p peers) Snapshot(f core.Fetch, q host.Question) (io.ReadCloser, error) {
	s, err := p.dial(f.Peer, q)
	if err != nil {
		return nil, err
	}
	if f.Within != 0 {
		s.end = time.Now().Add(f.Within)
		s.allow(refreshPatience + streamPatience)
	}
	return s, nil
}

func (p peers) Ask(q host.Question) map[string]*host.Report {
	var mu sync.Mutex
	var asking sync.WaitGroup
	reports := map[string]*host.Report{}
	for _, party := range p.roster.Parties {
		for _, n := range party.Nodes {
			if n.Name == p.r.cfg.Node {
				continue
			}
			asking.Go(func() {
				if report := p.askOne(n.Name, q); report != nil {
					mu.Lock()
					defer mu.Unlock()
					reports[n.Name] = report
				}
			})
		}
	}
	asking.Wait()
	return reports
}

// askOne returns nil for a peer that does not answer in time.
func (p peers) askOne(peer string, q host.Question) *host.Report {
	s, err := p.dial(peer, q)
	if err != nil {
		return nil
	}
	defer s.Close()
	s.end = time.Now().Add(4 * streamPatience)
	s.allow(streamPatience)
	report, _ := host.ReadReport(s)
	return report
}

func (r *Replica) onStream(from string, conn net.Conn) {
	s := newStream(r.ctx, conn)
	defer s.Close()
	var q host.Question
	line, err := bufio.NewReaderSize(s, maxQuestionBytes).ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &q) != nil {
		return
	}
	switch mender, u := r.mender.Load(), r.current.Load(); {
	case q.Petition != nil:
		err = sendReport(s, r.carry(q.Petition))
	case mender != nil && q.Snapshot:
		err = mender.SendSnapshot(s, q)
	case mender != nil:
		err = sendReport(s, mender.Report(q))
	case q.Snapshot:
		err = u.serveSnapshot(from, q, s)
	case u.with(func(*core.Core) {}) && !u.hung.Load():
		ctx, cancel := context.WithTimeout(r.ctx, freshPatience)
		defer cancel()
		report := u.host.Report(q)
		report.Fresh = q.Panicked.Index == 0 && r.Barrier(ctx) == nil
		report.NoteSeats(r.Status())
		err = sendReport(s, report)
	}
	if err != nil {
		r.cfg.Logger.Info("could not answer a peer", "to", from, "snapshot", q.Snapshot, "error", err)
	}
}

func sendReport(s *stream, report *host.Report) error {
	out := bufio.NewWriter(s)
	if err := report.Send(out); err != nil {
		return err
	}
	return out.Flush()
}
