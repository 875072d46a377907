package reports

// This file paces the messages that share positions.
//
// Each report goes to two to five nodes, and a message that is sent alone costs a system call at each end,
// and a wake-up. So a link that has just been used gathers its next ones. Any other traffic takes them along.

import (
	"sync"
	"time"
)

// sharePause is the longest that a position waits for its link.
const sharePause = 10 * time.Millisecond

// pacedNetwork is safe for concurrent use.
type pacedNetwork struct {
	Network

	mu sync.Mutex
	// pushAt has the time of each peer's latest push, which may be yet to come.
	pushAt map[string]time.Time
}

func newPacedNetwork(network Network) *pacedNetwork {
	return &pacedNetwork{Network: network, pushAt: map[string]time.Time{}}
}

// pushWaiting sends at once what waits for its link. A push that was due a moment ago may not have run yet.
func (n *pacedNetwork) pushWaiting() {
	peers := make([]string, 0, 16)
	n.mu.Lock()
	now := time.Now()
	for to, at := range n.pushAt {
		if now.Sub(at) < time.Second {
			peers = append(peers, to)
		}
	}
	n.mu.Unlock()
	for _, to := range peers {
		n.Push(to)
	}
}

// Send pushes a message at once, or else sharePause after the last push to that peer.
func (n *pacedNetwork) Send(to string, message []byte) {
	n.Post(to, message)
	n.mu.Lock()
	now := time.Now()
	idle := now.Sub(n.pushAt[to])
	wait := sharePause - min(idle, sharePause)
	if idle >= 0 {
		n.pushAt[to] = now.Add(wait)
	}
	n.mu.Unlock()
	switch {
	case idle < 0: // The push that is to come takes it.
	case wait == 0:
		n.Push(to)
	default:
		time.AfterFunc(wait, func() { n.Push(to) })
	}
}
