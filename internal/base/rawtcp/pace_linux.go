package rawtcp

import "time"

const (
	sweepInterval = time.Millisecond
	// Sweeps are paced once busySockets have been active in one span, until fewer than quietSockets are.
	// Below that, pacing saves too little to be worth a millisecond of every clearance.
	paceSpan, busySockets, quietSockets = 16 * sweepInterval, 128, 96
)

// pace decides whether sockets are busy enough to be swept at intervals.
//
// A client that sends each request as soon as the last is answered can make thousands a second, and
// paced sweeps would hold it to one thousand. So pace counts the sockets that are active, and not their events.
type pace struct {
	busy bool
	// span numbers the present span, which began at began, and has had so many active sockets.
	span   uint64
	began  time.Time
	active int
}

// advance ends the present span, if it is over.
func (p *pace) advance(now time.Time) {
	took := now.Sub(p.began)
	if took < paceSpan {
		return
	}
	least := busySockets
	if p.busy {
		least = quietSockets
	}
	p.busy = p.active >= least*int(took/paceSpan)
	p.span, p.began, p.active = p.span+1, now, 0
}

// count notes an event of a socket, which keeps the number of the last span that counted it.
func (p *pace) count(counted *uint64) {
	if *counted != p.span {
		*counted = p.span
		p.active++
	}
}
