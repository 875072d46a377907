package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// halt is the state of a node that a majority has contradicted. It answers no
// one, and takes part only in the exchange of certificates. If that shows a
// second majority on its own side, someone signed both histories and no machine
// can say which to keep, so it stays halted. Otherwise it rebuilds.
type halt struct {
	theirs    *wire.Certificate // set if a majority's certificate is the cause
	reason    string            // empty unless halted
	forked    bool
	rebuildAt time.Duration
}

func (c *Core) halted() bool { return c.halt.reason != "" }

// stop halts this node until an administrator has dealt with it.
func (c *Core) stop(reason string) {
	c.halt = halt{reason: reason, forked: true}
	c.alarm(Alarm{Kind: AlarmHistory, Message: reason})
	c.Abandon()
}

func (c *Core) diverged(theirs *wire.Certificate) {
	h := &c.halt
	if c.halted() && h.theirs.GetPoint().GetIndex() <= theirs.Point.Index {
		return
	}
	h.theirs = theirs
	if h.reason == "" {
		h.reason = fmt.Sprintf("a majority signed a different history or state at entry %d", theirs.Point.Index)
		h.rebuildAt = c.now + 2*checkpointEvery
		c.Abandon()
		c.tellEveryone(c.checkpoint.certified)
	}
}

func (c *Core) tellEveryone(cert *wire.Certificate) {
	for _, p := range c.peers.list {
		if cert != nil {
			c.sendCertificate(p, cert)
		}
	}
}

func (c *Core) flushHalted() {
	h, mine := &c.halt, c.checkpoint.certified
	switch {
	case h.forked:
	case mine.GetPoint().GetIndex() >= h.theirs.Point.Index:
		both := slices.DeleteFunc(c.Notary.Signers(c.known, c.Notary.Checkpoint(h.theirs), h.theirs.Signatures),
			func(party string) bool { return !slices.Contains(c.checkpoint.signers, party) })
		h.forked, h.reason = true, fmt.Sprintf("majorities signed two histories at entry %d, and %v signed both", h.theirs.Point.Index, both)
		a := Alarm{Kind: AlarmFork, Message: h.reason, Evidence: c.evidence(h.theirs)}
		if len(both) == 1 {
			a.Party = both[0]
		}
		c.alarm(a)
		c.tellEveryone(mine)
		c.tellEveryone(h.theirs)
	case c.now >= h.rebuildAt:
		c.alarm(Alarm{Kind: AlarmDiverged, Message: h.reason + "; this node rebuilds", Evidence: c.evidence(h.theirs)})
		c.out.Resume, h.rebuildAt = &Resume{Discard: true}, c.now+time.Hour
	}
	for _, p := range c.peers.list {
		if certs := p.out.GetCertificates(); len(certs) > 0 {
			c.out.Sends = append(c.out.Sends, Send{To: p.name, Envelope: &wire.Envelope{Version: wire.Version, Origin: c.view.Origin, Certificates: certs}})
		}
		p.out, p.outBytes = nil, 0
	}
	c.out.WakeAt = c.now + c.timing.heartbeat
}

// evidence sets a statement beside this node's own for the same entry, and the
// newest that a majority signed with this node.
func (c *Core) evidence(theirs *wire.Certificate) []byte {
	point, _ := c.log.point(theirs.Point.Index)
	mine := &wire.Certificate{Point: point.Wire()}
	for _, own := range c.checkpoint.own {
		if own.Point.Index == theirs.Point.Index {
			mine = own
		}
	}
	certs := []*wire.Certificate{theirs, signedBy(mine, c.Notary.Sign(c.Notary.Checkpoint(mine)))}
	if c.checkpoint.certified != nil {
		certs = append(certs, c.checkpoint.certified)
	}
	return ledger.Encode(&wire.Evidence{Group: c.Notary.Group, Certificates: certs})
}
