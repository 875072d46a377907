package replica

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// A snapshot's stream is given up if it moves less than streamStepBytes in streamPatience.
const (
	streamPatience  = 3 * time.Second
	streamStepBytes = 256 << 10
)

// keep saves or installs a snapshot, on the goroutine that owns the machine.
func (u *run) keep(t task) error {
	if t.certified != nil {
		if save := u.host.Certified(t.certified); save != nil {
			u.tasks.Go(func() {
				if err := save(); err != nil {
					u.with(func(c *core.Core) {
						c.Raise(Alarm{Kind: core.AlarmDisk, Message: "a snapshot could not be saved: " + err.Error()})
					})
				}
			})
		}
	}
	if t.fetch == nil {
		return nil
	}
	view, err := u.fetch(*t.fetch)
	if errors.Is(err, host.ErrUnsaved) {
		return err
	}
	u.r.cfg.Logger.Info("fetched a snapshot", "from", t.fetch.Peer, "error", err)
	u.with(func(c *core.Core) { c.Fetched(view, err) })
	return nil
}

func (u *run) fetch(f core.Fetch) (*ledger.View, error) {
	ctx, cancel := context.WithTimeout(u.ctx, streamPatience)
	defer cancel()
	conn, err := u.r.cfg.Network.Dial(ctx, f.Peer)
	if err != nil {
		return nil, err
	}
	defer u.closeWithRun(conn)()
	s := &stream{Conn: conn}
	if f.Within != 0 {
		s.end = time.Now().Add(f.Within)
	}
	return u.host.Install(s, f)
}

func (u *run) serveSnapshot(to string, conn net.Conn) {
	defer u.closeWithRun(conn)()
	var done func()
	if u.with(func(c *core.Core) { done = c.ServeSnapshot(to) }); done == nil {
		return // the peer tries another
	}
	defer u.with(func(*core.Core) { done() })
	if err := u.host.SendSnapshot(&stream{Conn: conn}); err != nil {
		u.r.cfg.Logger.Info("could not send a snapshot", "to", to, "error", err)
	}
}

func (u *run) closeWithRun(conn net.Conn) (closeNow func()) {
	stop := context.AfterFunc(u.ctx, func() { _ = conn.Close() })
	return func() {
		stop()
		_ = conn.Close()
	}
}

// stream is a connection that must keep moving.
type stream struct {
	net.Conn
	leftBytes int       // before the deadline is put off again
	end       time.Time // if set, it is never put off past this
}

func (s *stream) move(p []byte, do func([]byte) (int, error)) (int, error) {
	if s.leftBytes <= 0 {
		s.leftBytes = streamStepBytes
		deadline := time.Now().Add(streamPatience)
		if !s.end.IsZero() && s.end.Before(deadline) {
			deadline = s.end
		}
		if err := s.SetDeadline(deadline); err != nil {
			return 0, err
		}
	}
	n, err := do(p)
	s.leftBytes -= n
	return n, err
}

func (s *stream) Read(p []byte) (int, error)  { return s.move(p, s.Conn.Read) }
func (s *stream) Write(p []byte) (int, error) { return s.move(p, s.Conn.Write) }
