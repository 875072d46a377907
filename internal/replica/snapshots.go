package replica

// This file saves snapshots, and carries them between nodes. The core decides when to fetch one,
// and the host checks and stores it.

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// A snapshot's stream is given up if it moves less than streamStepBytes in streamPatience.
const (
	streamPatience  = 3 * time.Second
	streamStepBytes = 256 << 10
	// refreshPatience is how long a sender first waits for a new snapshot, which takes two checkpoints and a save.
	refreshPatience = 4 * time.Second
)

// keep saves or installs a snapshot, in the ordered step.
func (u *run) keep(t task) error {
	var save func() error
	if t.cosigned != nil {
		u.host.NoteCertified(t.certified)
		save = u.host.Cosigned(t.cosigned)
	} else if t.saveIdle {
		save = u.host.SaveIdle()
	}
	if save != nil {
		u.tasks.Go(func() {
			if err := save(); errors.Is(err, disk.ErrCorrupt) { // The machine's own files are, so it is rebuilt.
				u.cancel(err)
			} else if err != nil {
				u.raise("a snapshot could not be saved: " + err.Error())
			}
		})
	}
	if t.fetch == nil {
		return nil
	}
	view, err := u.fetch(*t.fetch)
	if errors.Is(err, host.ErrUnsaved) {
		return err
	}
	u.r.cfg.Logger.Info("fetched a snapshot", "from", t.fetch.Peer, "error", err)
	if view != nil {
		view.Position = u.r.position()
	}
	u.with(func(c *core.Core) { c.Fetched(view, err) })
	return nil
}

func (u *run) fetch(f core.Fetch) (*ledger.View, error) {
	s, err := u.r.peers(u.ctx).Snapshot(f, u.host.Question(f))
	if err != nil {
		return nil, err
	}
	u.r.branches.forget(u.r.cfg.Machine)
	defer s.Close()
	return u.host.Install(s, f)
}

func (u *run) serveSnapshot(to string, q host.Question, s *stream) error {
	var rival string
	var done func()
	u.with(func(c *core.Core) { rival, done = c.ServeSnapshot(to) })
	if done == nil {
		return nil // the peer tries another
	}
	defer u.with(func(*core.Core) { done() })
	defer context.AfterFunc(u.ctx, func() { _ = s.Close() })()
	if q.Recent && q.SkipBytes == 0 {
		// A new one needs a majority to sign it, and the majority may need this very peer.
		pending, began := u.host.Refresh(), now()
		for pending() && u.r.Available() == nil && now()-began < refreshPatience && u.r.pause(20*time.Millisecond) { //nolint:revive // It only waits.
		}
		s.allow(streamPatience)
	}
	return u.host.SendSnapshot(s, rival, q)
}

// stream is a connection that must keep moving.
type stream struct {
	net.Conn
	unbind    func() bool
	leftBytes int       // before the deadline is put off again
	end       time.Time // if set, it is never put off past this
}

// newStream returns a stream that also closes when ctx ends.
func newStream(ctx context.Context, conn net.Conn) *stream {
	return &stream{Conn: conn, unbind: context.AfterFunc(ctx, func() { _ = conn.Close() })}
}

func (s *stream) Close() error {
	s.unbind()
	return s.Conn.Close()
}

// allow gives the next step some time, and never past the end.
func (s *stream) allow(patience time.Duration) {
	s.leftBytes = streamStepBytes
	deadline := time.Now().Add(patience)
	if !s.end.IsZero() && s.end.Before(deadline) {
		deadline = s.end
	}
	_ = s.SetDeadline(deadline) // It fails only once the connection is closed, as the next move then does.
}

func (s *stream) move(p []byte, do func([]byte) (int, error)) (int, error) {
	if s.leftBytes <= 0 {
		s.allow(streamPatience)
	}
	n, err := do(p)
	s.leftBytes -= n
	return n, err
}

func (s *stream) Read(p []byte) (int, error)  { return s.move(p, s.Conn.Read) }
func (s *stream) Write(p []byte) (int, error) { return s.move(p, s.Conn.Write) }
