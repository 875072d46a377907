package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// maintain keeps a connection to the peer for as long as one is needed.
func (l *link) maintain() {
	reached := true
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.wanted:
		}
		if !l.needsDial() {
			continue
		}
		pause := time.After(redialInterval)
		c, err := l.race()
		switch {
		case c != nil:
			if !reached {
				l.mesh.config.Logger.Info("reached a peer", "peer", l.peer.Name)
			}
			reached = true
			l.use(c)
		case err != nil && reached:
			reached = false
			l.mesh.config.Logger.Info("cannot reach a peer", "peer", l.peer.Name, "error", err)
		}
		select {
		case <-l.ctx.Done():
		case <-pause:
		}
	}
}

// allowing returns d plus two round trips, or more if a dial has lately been slow. On a full link
// beats come late too, and more dials would only fill it further. It needs l.mu.
func (l *link) allowing(d time.Duration) time.Duration {
	const remembered = 30 * time.Second
	if time.Since(l.dialledAt) > remembered {
		return l.mesh.allowing(d, 2)
	}
	return max(l.mesh.allowing(d, 2), min(4*l.dialTook, abandonAfter))
}

// needsDial says whether messages wait for a connection or the connection is
// suspect. It gives up a connection that has been suspect for too long.
func (l *link) needsDial() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out == nil {
		return len(l.queue) > 0
	}
	if l.suspectAt.IsZero() {
		return false
	}
	if time.Since(l.suspectAt) > abandonAfter {
		l.out.abort()
	}
	return true
}

// race dials until one dial succeeds or none is needed, and returns the last
// failure in the second case. A dial into a black hole never answers, so a new
// one starts every redialInterval without waiting for those before it.
//
// A handshake costs both ends much, and one that is slow means that they, or a proxy
// between them, are short of CPU already. So while one is under way, only one more may
// start in each second, and no connection is made that could not start one.
func (l *link) race() (*conn, error) {
	type outcome struct {
		conn     *conn
		err      error
		enqueued uint64 // l.enqueued when the dial began
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	outcomes := make(chan outcome)
	attempt := func() {
		l.mu.Lock()
		o := outcome{enqueued: l.enqueued}
		l.mu.Unlock()
		began := time.Now()
		o.conn, o.err = l.dial(ctx, l.nextAddr(), (*link).pins, true)
		if o.err == nil {
			l.mu.Lock()
			l.dialTook, l.dialledAt = time.Since(began), time.Now()
			l.mu.Unlock()
		}
		if errors.Is(o.err, errOutraced) {
			return
		}
		select {
		case outcomes <- o:
		case <-ctx.Done():
			if o.conn != nil {
				o.conn.abort()
			}
		}
	}
	if l.mayConnect() {
		l.mesh.tasks.Go(attempt)
	}
	next := time.NewTimer(l.mesh.allowing(redialInterval, 2))
	defer next.Stop()
	var failure error
	for {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-next.C:
			if !l.needsDial() {
				return nil, failure
			}
			if mayShake := l.handshakes.Load() == 0 || l.extraHandshakes.Tokens() >= 1; mayShake && l.mayConnect() {
				l.mesh.tasks.Go(attempt)
			}
			next.Reset(redialInterval)
		case o := <-outcomes:
			if o.err != nil {
				failure = o.err
				l.dropThrough(o.enqueued)
				continue
			}
			if !l.needsDial() { // the old connection was only slow
				o.conn.abort()
				return nil, nil
			}
			return o.conn, nil
		}
	}
}

// mayConnect spares a starved proxy, behind which every connection is made and none lasts. A dial that
// is refused or unanswered costs nobody much, and is not counted. A peer that has just come back is not kept waiting.
func (l *link) mayConnect() bool { return l.invited.Swap(false) || l.connections.Tokens() >= 1 }

// dropThrough discards what is still queued of the first n frames ever sent:
// they have outlived a whole dial, and their senders have moved on.
func (l *link) dropThrough(n uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	stale := len(l.queue) - int(l.enqueued-n)
	if stale <= 0 {
		return
	}
	for _, f := range l.queue[:stale] {
		l.queuedBytes -= len(f.bytes)
	}
	clear(l.queue[:stale])
	l.queue = l.queue[stale:]
	l.mesh.drops[dropUnreachable].Add(uint64(stale))
}

// use makes c the link's connection. The peer closes the one that it replaces;
// closing that here first would look to the peer like a crash.
func (l *link) use(c *conn) {
	if l.lacksBBR.Load() && l.peer.Provider != l.mesh.config.Provider {
		l.beginSpread(c)
	} else {
		c.begin(purposeMessages)
	}
	c.spares.number = rand.Uint64() >> 2
	l.mu.Lock()
	old := l.out
	l.out = c
	l.clearSuspicion()
	l.awaitBeat()
	l.mu.Unlock()
	if old != nil {
		_ = old.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	done := make(chan struct{})
	l.mesh.tasks.Go(func() { l.write(c, done) })
	l.mesh.tasks.Go(func() {
		defer close(done)
		l.hearBeats(c)
	})
}
